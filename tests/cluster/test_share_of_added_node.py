"""A node joins a rack whose share then is one copy of every group."""

from cluster.harness import Cluster
from cluster.known_issues import assert_promise
from promises.markers import requires_rounds

GROUP_COUNT = 96
PLACEMENT_COUNT = 40  # The first placement is random, and about one in eight shows the defect.


@requires_rounds
def test_added_node_gets_its_share():
    share = 3 * GROUP_COUNT / 9
    for _ in range(PLACEMENT_COUNT):
        with Cluster() as cluster:
            cluster.start(nodes=8, racks=4, groups=GROUP_COUNT)
            cluster.start(nodes=9)
            cluster.run("add", "node:8")
            cluster.wait_until_clean()
            target_counts = {node: status["target_count"] for node, status in cluster.get_nodes().items()}
            assert target_counts[8] > 0
            assert_promise(target_counts[8] >= 0.95 * share, f"share {share}, target counts {target_counts}")
