"""Uploads to serving groups queue for memory on a saturated link, and none fails before its timeout."""

import collections
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from s3.endpoint import MIB, generate_bytes, run_gateway

UPLOAD_COUNT = 48  # More than the share of their class admits with 64 MiB.
CLIP = generate_bytes(MIB)  # All of them take about 42 s, which is too near the default request timeout.


def test_uploads_beyond_the_memory_budget_succeed_on_a_saturated_link(start_cluster):
    cluster = start_cluster(nodes=3, racks=3, groups=12, s3=True)
    with run_gateway(cluster, "--memory-budget-mib=64", "--request-timeout-s=120") as (endpoint, _):
        assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
        for node in range(3):
            cluster.apply_fault("limit-link", f"node:{node}", mbit_per_s=20)

        def upload_clip(index):
            return endpoint.send_signed("PUT", f"/clips/clip-{index}", {}, CLIP)[0]

        with ThreadPoolExecutor(UPLOAD_COUNT) as executor:
            statuses = collections.Counter(executor.map(upload_clip, range(UPLOAD_COUNT)))
    assert_promise(set(statuses) == {200}, statuses)
