"""Uploads to a group that waits for its absent voter after a power cut must not block those of other groups (P34)."""

import contextlib
import os
import signal
import threading
import time

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, apply_monitor_faults
from promises.markers import requires_rounds
from s3.endpoint import MIB, Endpoint, format_header, run_gateway
from s3.test_stuck_uploads import BUCKET, REQUEST_TIMEOUT_S, find_voters_by_key

NODE_COUNT = 6
STUCK_COUNT = 8
STUCK_INTERVAL_S = 3
PAYLOAD = bytes(4 * MIB)


def send_put(endpoint, connection, key, chunk, chunk_count):
    """Sends `chunk` once a second, until the body has `chunk_count` of them or `connection` is closed."""
    target = f"/{BUCKET}/{key}"
    headers = endpoint.sign_request("PUT", target, {"Content-Length": str(len(chunk) * chunk_count)})[0]
    with contextlib.suppress(OSError):
        connection.sendall(format_header("PUT", target, headers))
        for _ in range(chunk_count):
            connection.sendall(chunk)
            time.sleep(1)


def find_voters_of_every_bucket_record(cluster):
    """A new gateway needs one copy of the bucket's record, and the absence of such a node would hold them all."""
    keys = [f".s3/b/{BUCKET}", *cluster.run("ls", f".s3/c/{BUCKET}/").stdout.decode().split()]
    return set.intersection(*(set(cluster.run_json("locate", key)["voters"]) for key in keys))


@requires_rounds
@pytest.mark.parametrize("has_long_upload", [False, True])
def test_puts_to_a_held_group_do_not_block_other_puts(start_cluster, has_long_upload):
    cluster = start_cluster(nodes=NODE_COUNT, racks=3, groups=48, s3=True)
    voters_by_key = find_voters_by_key(cluster, Endpoint.from_cluster(cluster))
    needed_nodes = find_voters_of_every_bucket_record(cluster)
    stuck_key, serving_key = next((first, second) for first in voters_by_key for second in voters_by_key
                                  if len(voters_by_key[first] & voters_by_key[second]) == 2
                                  and not (voters_by_key[first] - voters_by_key[second]) & needed_nodes)
    (absent_node,) = voters_by_key[stuck_key] - voters_by_key[serving_key]
    apply_monitor_faults(cluster, "power-loss")
    cluster.apply_fault("power-loss", "all")
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", *(node for node in range(NODE_COUNT) if node != absent_node))
    wait_until(lambda: cluster.run_json("status")["is_map_store_ok"], "the monitors can change the map")
    cluster.wait_for_node(absent_node, up=False)
    options = (f"--request-timeout-s={REQUEST_TIMEOUT_S}", "--memory-budget-mib=64")
    with run_gateway(cluster, *options, exit_code=-signal.SIGKILL) as (endpoint, pid), contextlib.ExitStack() as stack:
        stack.callback(os.kill, pid, signal.SIGKILL)

        def start_put(*arguments):
            connection = stack.enter_context(endpoint.connect())
            threading.Thread(target=send_put, args=[endpoint, connection, *arguments], daemon=True).start()

        assert endpoint.send_signed("PUT", f"/{BUCKET}/{serving_key}", {}, PAYLOAD)[0] == 200
        if has_long_upload:
            start_put(serving_key, bytes(MIB), 1000)
        results = []
        for _ in range(STUCK_COUNT):
            start_put(stuck_key, PAYLOAD, 1)
            time.sleep(STUCK_INTERVAL_S)
            start_time = time.monotonic()
            status = endpoint.send_signed("PUT", f"/{BUCKET}/{serving_key}", {}, PAYLOAD)[0]
            results.append((status, round(time.monotonic() - start_time, 1)))
            assert_promise(status == 200 and results[-1][1] < REQUEST_TIMEOUT_S / 4, results)
