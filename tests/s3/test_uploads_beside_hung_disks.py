"""Uploads to a group whose followers answer only size queries must not block those of other groups (P34)."""

import contextlib
import os
import signal
import threading
import time

from cluster.known_issues import assert_promise
from promises.markers import requires_rounds
from s3.endpoint import Endpoint, run_gateway
from s3.test_stuck_uploads import BUCKET, REQUEST_TIMEOUT_S, find_voters_by_key
from s3.test_uploads_to_held_group import PAYLOAD, STUCK_COUNT, STUCK_INTERVAL_S, send_put


@requires_rounds
def test_puts_to_hung_disks_do_not_block_other_puts(start_cluster):
    cluster = start_cluster(nodes=6, racks=6, groups=48, s3=True)
    voters_by_key = find_voters_by_key(cluster, Endpoint.from_cluster(cluster))
    rows = [cluster.run_json("locate", key) for key in cluster.run("ls", ".s3/o/").stdout.decode().split()]
    followers_by_key = {row["key"].split("/")[-1]: set(row["voters"]) - {row["primary"]} for row in rows}
    bucket_voters = set(cluster.run_json("locate", f".s3/b/{BUCKET}")["voters"])
    stuck_key, serving_key = next((first, second) for first in voters_by_key for second in voters_by_key
                                  if not followers_by_key[first] & (voters_by_key[second] | bucket_voters))
    options = (f"--request-timeout-s={REQUEST_TIMEOUT_S}", "--memory-budget-mib=64")
    with run_gateway(cluster, *options, exit_code=-signal.SIGKILL) as (endpoint, pid), contextlib.ExitStack() as stack:
        stack.callback(os.kill, pid, signal.SIGKILL)
        assert endpoint.send_signed("PUT", f"/{BUCKET}/{serving_key}", {}, PAYLOAD)[0] == 200
        for node in followers_by_key[stuck_key]:
            cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=60_000)
        results = []
        for _ in range(STUCK_COUNT):
            connection = stack.enter_context(endpoint.connect())
            threading.Thread(target=send_put, args=[endpoint, connection, stuck_key, PAYLOAD, 1], daemon=True).start()
            time.sleep(STUCK_INTERVAL_S)
            start_time = time.monotonic()
            status = endpoint.send_signed("PUT", f"/{BUCKET}/{serving_key}", {}, PAYLOAD)[0]
            results.append((status, round(time.monotonic() - start_time, 1)))
            assert_promise(status == 200 and results[-1][1] < REQUEST_TIMEOUT_S / 4, results)
