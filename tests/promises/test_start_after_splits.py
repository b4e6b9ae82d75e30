"""A node that was down during splits needs no copy of its request results for each new group."""

import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.processes import read_peak_memory_bytes
from cluster.status_codes import OK
from promises.faults import apply_faults

STOPPED_NODE = 2
WRITE_COUNT = 150_000
SPLIT_COUNT = 8
RESULT_EXPIRY_S = 125
MAX_MEMORY_BYTES = 1000 << 20


@pytest.mark.long
@pytest.mark.cores(2)
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_start_after_splits_takes_bounded_memory(start_cluster, has_trigger):
    """The control starts the node before the splits."""
    cluster = start_cluster(nodes=3, groups=1)
    with BulkClient(cluster) as client:
        results = run_requests(lambda _: client.put_object(b"key", b"x"), make_keys(WRITE_COUNT, 16), thread_count=32)
        assert set(results) == {OK}, count_codes(results)
    apply_faults(cluster, "stop", STOPPED_NODE)
    if not has_trigger:
        apply_faults(cluster, "restart", STOPPED_NODE)
    time.sleep(RESULT_EXPIRY_S)
    cluster.put_object("key", b"y")  # The running nodes trim their results.
    time.sleep(5)
    for _ in range(SPLIT_COUNT):
        cluster.run("split", "--all", "--force")
        time.sleep(0.5)
    if has_trigger:
        apply_faults(cluster, "restart", STOPPED_NODE)
    cluster.wait_for_node(STOPPED_NODE, up=True)
    cluster.wait_until_clean()
    time.sleep(3)
    peak_bytes = [read_peak_memory_bytes(cluster.get_pid(f"node-{node}")) for node in range(3)]
    assert max(peak_bytes[:STOPPED_NODE]) <= MAX_MEMORY_BYTES, peak_bytes
    assert_promise(peak_bytes[STOPPED_NODE] <= MAX_MEMORY_BYTES, f"peak memory in bytes, by node: {peak_bytes}")
