"""New voters copy the blob of a put for minutes, beside other writes to its group (P44)."""

import time

import pytest

from cluster.test_put_after_drain_on_slow_links import SLOW_MBIT_PER_S
from cluster.test_put_ending_after_drain import run_put_beyond_drain
from promises.markers import requires_rounds


@requires_rounds
@pytest.mark.parametrize(("size_mib", "mbit_per_s"), [(64, SLOW_MBIT_PER_S), (320, 15)])
def test_put_outlasts_the_retention_of_results(start_cluster, size_mib, mbit_per_s):
    cluster = start_cluster(nodes=6, groups=1)
    with run_put_beyond_drain(cluster, size_mib, timeout_s=60, mbit_per_s=mbit_per_s) as put:
        while put.poll() is None:
            cluster.put_object("other", b"value")
            time.sleep(2)
