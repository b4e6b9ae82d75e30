"""A put from a pipe outlives the failure of all its voters at once."""

import time

import pytest

from cluster.harness import wait_until
from cluster.test_transfers import PART, count_staged_files, start_upload

SYNC_DELAY_S = 3  # A node syncs the bytes of an upload that has been idle for under a second.


@pytest.mark.parametrize("fault", ["kill", "power-loss"])
def test_paused_put_outlives_the_failure_of_all_nodes(start_cluster, fault):
    cluster = start_cluster(nodes=3, groups=1)
    with start_upload(cluster) as put:
        wait_until(lambda: count_staged_files(cluster) == 3, "each voter has staged bytes")
        time.sleep(SYNC_DELAY_S)
        nodes = [f"node:{node}" for node in range(3)]
        for action in (fault, "restart"):
            for node in nodes:
                cluster.apply_fault(action, node)
        put.communicate(PART)
    assert put.returncode == 0 and cluster.get_object("clip") == 2 * PART
