"""Uploads to serving groups compete for memory on a saturated link, and none fails before its timeout."""

import collections
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise
from promises.markers import requires_rounds
from s3.endpoint import MIB, format_header, generate_bytes, run_gateway
from s3.test_stuck_uploads import BUCKET, find_voters_by_key

UPLOAD_COUNT = 48  # More than the share of their class admits with 64 MiB.
CLIP = generate_bytes(MIB)
CHUNKED = {"Transfer-Encoding": "chunked"}  # A put of unknown size reserves 7.25 MiB, however small its body is.


def test_uploads_beyond_the_memory_budget_succeed_on_a_saturated_link(start_cluster):
    cluster = start_cluster(nodes=3, racks=3, groups=12, s3=True)
    with run_gateway(cluster, "--memory-budget-mib=64") as (endpoint, _):
        assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
        for node in range(3):
            cluster.apply_fault("limit-link", f"node:{node}", mbit_per_s=20)

        def upload_clip(index):
            return endpoint.send_signed("PUT", f"/clips/clip-{index}", {}, CLIP)[0]

        with ThreadPoolExecutor(UPLOAD_COUNT) as executor:
            statuses = collections.Counter(executor.map(upload_clip, range(UPLOAD_COUNT)))
    assert_promise(set(statuses) == {200}, statuses)


def start_idle_upload(endpoint, connection):
    """Returns once the upload has reserved its memory, which it holds while the gateway waits for its body."""
    target = f"/{BUCKET}/idle"
    headers, _ = endpoint.sign_request("PUT", target, {**CHUNKED, "Expect": "100-continue"})
    connection.sendall(format_header("PUT", target, headers))
    assert connection.recv(100).startswith(b"HTTP/1.1 100")


# A commit takes about 14 times network_delay_ms, so with 250 it is well beyond the watchdog's margin of 2 s.
@pytest.mark.parametrize("network_delay_ms", [150, *(pytest.param(ms, marks=requires_rounds) for ms in (250, 600))])
def test_overtaken_uploads_keep_their_memory_during_the_bucket_lookup(start_cluster, network_delay_ms):
    """Each slow put is served for seconds while later puts succeed, and then the watchdog sees it in its lookup."""
    cluster = start_cluster(nodes=6, racks=3, groups=48, s3=True)
    with contextlib.ExitStack() as stack:
        endpoint, _ = stack.enter_context(run_gateway(cluster, "--memory-budget-mib=128", "--stall-timeout-s=600"))
        voters_by_key = find_voters_by_key(cluster, endpoint)
        slow_key, fast_key = next((first, second) for first in voters_by_key for second in voters_by_key
                                  if not voters_by_key[first] & voters_by_key[second])
        for _ in range(5):  # Memory is scarce above 32 MiB, half of the share of uploads.
            start_idle_upload(endpoint, stack.enter_context(endpoint.connect()))
        for node in range(6):  # A lookup then lasts longer than the watchdog's period of 250 ms.
            cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=network_delay_ms)
        for node in voters_by_key[slow_key]:
            cluster.apply_fault("limit-link", f"node:{node}", mbit_per_s=20)
        executor = stack.enter_context(ThreadPoolExecutor(12))
        slow_puts = [executor.submit(endpoint.send_signed, "PUT", f"/{BUCKET}/{slow_key}", {}, CLIP) for _ in range(12)]
        responses = []
        while not all(put.done() for put in slow_puts):
            responses.append(endpoint.send_signed("PUT", f"/{BUCKET}/{fast_key}", CHUNKED, b"0\r\n\r\n"))
        responses += [put.result() for put in slow_puts]
    failures = [response for response in responses if response[0] != 200]
    assert_promise(not failures, f"{len(failures)} of {len(responses)} puts failed: {failures[:1]}")
