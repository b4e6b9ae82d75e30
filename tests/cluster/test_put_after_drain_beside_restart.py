"""A put from a pipe ends just after its group has moved, and a former voter restarts during the copy (P27, P44)."""

import time

import pytest

from cluster.harness import wait_until
from cluster.test_put_ending_after_drain import run_put_beyond_drain
from promises.faults import apply_faults
from promises.markers import requires_rounds

CRASH_DELAY_S = 14  # A former voter deletes a blob that has had no request for 10 s. The copies take 27 s.


@requires_rounds
@pytest.mark.parametrize("crash_count", [0, 1, 3])
def test_put_that_ends_after_a_drain_outlives_crashes(start_cluster, crash_count):
    cluster = start_cluster(nodes=6, groups=1)
    voters = cluster.run_json("locate", "key")["voters"]

    def list_holders():
        return [node for node in voters if list(cluster.directory.glob(f"node-{node}/data/blobs/[0-9]*/*"))]

    with run_put_beyond_drain(cluster, size_mib=32, timeout_s=110, mbit_per_s=30) as put:
        wait_until(lambda: len(list_holders()) >= 2 or put.poll() is not None, "two former voters have the blob")
        crash_time = time.monotonic() + CRASH_DELAY_S
        wait_until(lambda: len(list_holders()) <= 1 or time.monotonic() >= crash_time, "the time of the crash")
        for node in list_holders()[:crash_count]:
            apply_faults(cluster, "kill", node)
            apply_faults(cluster, "restart", node)
