"""Faults in a cluster of this build and of the release that KASKADE_RELEASED_BINARY names."""

from cluster.releases import requires_release
from promises.faults import apply_faults, assert_no_damage_reports, read_all_keys_without_each_node

pytestmark = requires_release


def test_refills_between_releases(record_load, generator, select_release):
    """A new node is refilled from two old ones, then from one of each, and an old node from two new ones."""
    with record_load(nodes=3) as (cluster, recorder):
        for node, release in zip(generator.sample(range(3), 3), ("new", "new", "old")):
            recorder.create_objects(100, 30_000)
            select_release(release)
            cluster.apply_fault("kill", f"monitor:{node}")
            cluster.apply_fault("restart", f"monitor:{node}")
            apply_faults(cluster, "power-loss", node)
            apply_faults(cluster, "restart", node)
            recorder.wait_for_writes()
            cluster.wait_until_clean()
            recorder.is_load_suspended = True
            cluster.replace_disk(node)
            cluster.wait_until_clean()
            recorder.is_load_suspended = False
        select_release("new")
        read_all_keys_without_each_node(cluster, recorder)
        for action in ("kill", "restart"):  # The old monitor may answer from a map before the last replacement.
            cluster.apply_fault(action, f"monitor:{node}")
        cluster.wait_until_clean()
        assert [node["generation"] for node in cluster.run_json("status")["nodes"]] == [2, 2, 2]
        for path in cluster.directory.glob("*/log"):  # A retry hides such a message from every client.
            assert "unknown message type" not in path.read_text(), path
        assert_no_damage_reports(cluster)
