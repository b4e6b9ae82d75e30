"""Uploads to a group whose voters answer pings but whose disks hang must not block those of other groups."""

import contextlib
import os
import signal
import threading
import time

from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, freeze_file_system, get_data_directory
from s3.endpoint import MIB, Endpoint, format_header, run_gateway
from s3.test_stuck_uploads import BUCKET, find_voters_by_key

REQUEST_TIMEOUT_S = 30
STUCK_COUNT = 8
PAYLOAD = bytes(48 * MIB)


def test_puts_to_a_hung_group_do_not_block_other_puts():
    with create_cluster_on_ext4(dict.fromkeys(range(6), 1024)) as cluster:
        cluster.start(nodes=6, racks=3, groups=48, s3=True)
        check_puts(cluster)


def check_puts(cluster):
    voters_by_key = find_voters_by_key(cluster, Endpoint.from_cluster(cluster))
    failed_nodes = sorted(voters_by_key["clip-0"])[:2]
    serving_key = min(voters_by_key, key=lambda key: len(voters_by_key[key] & set(failed_nodes)))
    assert len(voters_by_key[serving_key] & set(failed_nodes)) <= 1
    options = (f"--request-timeout-s={REQUEST_TIMEOUT_S}", "--memory-budget-mib=64")
    with run_gateway(cluster, *options, exit_code=-signal.SIGKILL) as (endpoint, pid), contextlib.ExitStack() as stack:
        stack.callback(os.kill, pid, signal.SIGKILL)
        assert endpoint.send_signed("PUT", f"/{BUCKET}/{serving_key}", {}, PAYLOAD)[0] == 200
        for node in failed_nodes:
            stack.enter_context(freeze_file_system(get_data_directory(cluster, node)))
        time.sleep(2)

        def send_stuck_put(connection):
            target = f"/{BUCKET}/clip-0"
            headers = endpoint.sign_request("PUT", target, {"Content-Length": str(len(PAYLOAD))})[0]
            with contextlib.suppress(OSError):
                connection.sendall(format_header("PUT", target, headers) + PAYLOAD)

        results = []
        for _ in range(STUCK_COUNT):
            threading.Thread(target=send_stuck_put, args=[stack.enter_context(endpoint.connect())], daemon=True).start()
            time.sleep(1)
            start_time = time.monotonic()
            status = endpoint.send_signed("PUT", f"/{BUCKET}/{serving_key}", {}, bytes(MIB))[0]
            results.append((status, round(time.monotonic() - start_time, 1)))
            assert_promise(status == 200 and results[-1][1] < REQUEST_TIMEOUT_S / 2, results)
