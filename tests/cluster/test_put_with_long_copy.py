"""New voters copy the blob of a put for longer than their group keeps the results of other writes (P44)."""

import time

from cluster.known_issues import mark_known_issue
from cluster.test_put_after_drain_on_slow_links import SLOW_MBIT_PER_S
from cluster.test_put_ending_after_drain import run_put_beyond_drain
from promises.markers import requires_rounds


@requires_rounds
@mark_known_issue("a write keeps its timestamp while it waits for the copy of its blob", is_certain=False)
def test_put_outlasts_the_retention_of_results(start_cluster):
    cluster = start_cluster(nodes=6, groups=1)
    with run_put_beyond_drain(cluster, size_mib=64, timeout_s=60, mbit_per_s=SLOW_MBIT_PER_S) as put:
        while put.poll() is None:
            cluster.put_object("other", b"value")
            time.sleep(2)
