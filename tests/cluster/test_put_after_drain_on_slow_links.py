"""A put from a pipe ends just after its group has moved, and chunks of the copies take over 2 s (P44)."""

import time

import pytest

from cluster.test_put_ending_after_drain import run_put_beyond_drain
from promises.markers import requires_rounds

SLOW_MBIT_PER_S = 3


@requires_rounds
@pytest.mark.parametrize(("size_mib", "initial_mbit_per_s"), [(8, SLOW_MBIT_PER_S), (32, 30)])
def test_put_that_ends_after_a_drain_outlives_late_chunks(start_cluster, size_mib, initial_mbit_per_s):
    cluster = start_cluster(nodes=6, groups=1)
    with run_put_beyond_drain(cluster, size_mib, timeout_s=60, mbit_per_s=initial_mbit_per_s):
        for delay_s, mbit_per_s in ((14, SLOW_MBIT_PER_S), (8, initial_mbit_per_s)):
            time.sleep(delay_s)
            cluster.apply_fault("limit-link", "all", mbit_per_s=mbit_per_s)
