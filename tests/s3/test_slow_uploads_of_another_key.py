"""Slow uploads of one access key do not make a gateway refuse the requests of other keys."""

import contextlib
import dataclasses
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise
from s3.endpoint import MIB, add_key, format_header, generate_bytes, run_gateway

UPLOAD_COUNTS_BY_SIZE = {64 * MIB: 68, 600_000: 32, 125_000: 520, 50_000: 80}
MAX_LATENCY_S = 10


def send_slowly(connections, stopped):
    while not stopped.wait(1):
        for connection in connections:
            with contextlib.suppress(OSError):  # The gateway may refuse or end these uploads.
                connection.send(bytes(500))


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False])
def test_other_key_is_served_beside_slow_uploads(start_cluster, has_trigger):
    """The control runs a tenth of the uploads."""
    cluster = start_cluster(nodes=3, groups=8, s3=True)
    access_key, secret_key = add_key(cluster, "--bucket", "uploads/user-1/")
    with contextlib.ExitStack() as stack:
        owner, _ = stack.enter_context(run_gateway(cluster, "--memory-budget-mib=1024", thread_count=2))
        uploader = dataclasses.replace(owner, access_key=access_key, secret_key=secret_key)
        for target, size in (("/uploads", 0), ("/clips", 0), ("/clips/clip", 8 * MIB), ("/clips/thumbnail", 125_000)):
            assert owner.send_signed("PUT", target, {}, generate_bytes(size))[0] == 200
        connections, stopped = [], threading.Event()
        for size, upload_count in UPLOAD_COUNTS_BY_SIZE.items():
            for index in range(upload_count if has_trigger else upload_count // 10):
                target = f"/uploads/user-1/{size}-{index}"
                headers, _ = uploader.sign_request("PUT", target, {"Content-Length": str(size)})
                connections.append(stack.enter_context(uploader.connect()))
                connections[-1].sendall(format_header("PUT", target, headers))
            time.sleep(0.5)
        pool = stack.enter_context(ThreadPoolExecutor(4))
        stack.callback(stopped.set)
        pool.submit(send_slowly, connections, stopped)
        time.sleep(2)

        def measure_request(method, target, body):
            start_time = time.monotonic()
            return owner.send_signed(method, target, {}, body)[0], time.monotonic() - start_time

        requests = [("GET", "/clips/clip", b""), ("GET", "/clips/thumbnail", b""), ("PUT", "/clips/a", bytes(125_000))]
        results = list(pool.map(measure_request, *zip(*requests)))
    assert_promise(all(status == 200 and latency_s < MAX_LATENCY_S for status, latency_s in results), results)
