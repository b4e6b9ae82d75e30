"""Uploads that wait for an unavailable group must not take the memory that downloads from serving groups need."""

import contextlib
import os
import signal
import time

from cluster.harness import TIMEOUT_S
from cluster.known_issues import assert_promise
from s3.endpoint import MIB, format_header, run_gateway
from s3.measure_outage import BUCKET, send_request, start_outage

POSTER = bytes(300_000)  # Above the limit of the class of small requests.
STUCK_UPLOAD_COUNT = 40  # More than the share of their class admits.


def test_stuck_uploads_do_not_block_downloads(start_cluster):
    cluster = start_cluster(nodes=6, groups=32, s3=True)
    outage = start_outage(cluster, 80)
    stuck_target = f"/{BUCKET}/{min(outage.unavailable_keys)}"
    healthy_target = f"/{BUCKET}/{min(set(outage.keys) - outage.unavailable_keys)}"
    options = ("--memory-budget-mib=16", "--request-timeout-s=3600")
    with run_gateway(cluster, *options, exit_code=-signal.SIGKILL) as (endpoint, pid), contextlib.ExitStack() as stack:
        stack.callback(os.kill, pid, signal.SIGKILL)
        assert endpoint.send_signed("PUT", healthy_target, {}, POSTER)[0] == 200
        for index in range(STUCK_UPLOAD_COUNT):
            headers, _ = endpoint.sign_request("PUT", stuck_target, {"Content-Length": str(MIB // 6)})
            connection = stack.enter_context(endpoint.connect())
            connection.sendall(format_header("PUT", stuck_target, headers) + bytes(MIB // 6))
            time.sleep(0.3)
            status = send_request(endpoint, "GET", healthy_target, TIMEOUT_S)
            assert_promise(status == 200, f"after {index + 1} uploads: {status}")
