"""Uploads to a serving group keep their memory on links of 1 Mbit/s, while later uploads overtake them."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise
from promises.markers import requires_rounds
from s3.endpoint import run_gateway
from s3.test_stuck_uploads import BUCKET, find_voters_by_key
from s3.test_upload_queue import CHUNKED, CLIP, start_idle_upload

PUT_COUNT = 3


@requires_rounds
@pytest.mark.parametrize("idle_upload_count", [0, 5])
def test_overtaken_uploads_keep_their_memory_on_slow_links(start_cluster, idle_upload_count):
    cluster = start_cluster(nodes=6, racks=3, groups=48, s3=True)
    options = ("--memory-budget-mib=128", "--stall-timeout-s=600", "--request-timeout-s=600")
    with contextlib.ExitStack() as stack:
        endpoint, _ = stack.enter_context(run_gateway(cluster, *options))
        voters_by_key = find_voters_by_key(cluster, endpoint)
        slow_key, fast_key = next((first, second) for first in voters_by_key for second in voters_by_key
                                  if not voters_by_key[first] & voters_by_key[second])
        for _ in range(idle_upload_count):  # Memory is scarce above 32 MiB, half of the share of uploads.
            start_idle_upload(endpoint, stack.enter_context(endpoint.connect()))
        for node in range(6):
            cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=150)
        for node in voters_by_key[slow_key]:
            cluster.apply_fault("limit-link", f"node:{node}", mbit_per_s=1)
        executor = stack.enter_context(ThreadPoolExecutor(PUT_COUNT))
        target = f"/{BUCKET}/{slow_key}"
        slow_puts = [executor.submit(endpoint.send_signed, "PUT", target, {}, CLIP) for _ in range(PUT_COUNT)]
        while not all(put.done() for put in slow_puts):
            endpoint.send_signed("PUT", f"/{BUCKET}/{fast_key}", CHUNKED, b"0\r\n\r\n")
        responses = [put.result() for put in slow_puts if not isinstance(put.exception(), TimeoutError)]
    failures = [response for response in responses if response[0] != 200]
    description = f"{len(failures)} of {PUT_COUNT} puts failed: {failures[:1]}"
    assert_promise(not failures, description)
    assert_promise(len(responses) == PUT_COUNT, f"{PUT_COUNT - len(responses)} of {PUT_COUNT} puts timed out")
