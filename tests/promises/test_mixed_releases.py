"""Faults in a cluster of this build and of the release that KASKADE_RELEASED_BINARY names."""

from cluster.releases import requires_release
from promises.faults import (
    apply_faults,
    assert_no_damage_reports,
    assert_no_new_members,
    read_all_keys_without_each_node,
)
from promises.stores import read_format_version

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


def test_format_3_stores_of_the_release_open_after_a_power_cut(record_load, generator, select_release):
    """All nodes change their build at once, so none can be refilled."""
    with record_load(nodes=3, capacity_bytes=64 << 20, sync_delay_ms=0) as (cluster, recorder):
        recorder.key_padding_bytes, recorder.size_weights = 2000, {100: 1}
        recorder.create_objects(390, 120_000)
        recorder.create_objects(500, 100)
        recorder.key_padding_bytes = 0
        assert {read_format_version(cluster, node) for node in range(3)} == {3}
        for key in generator.sample(recorder.unique_keys, 30):
            recorder.delete(recorder.client, key)
        cluster.apply_fault("power-loss", "all")
        select_release("new")
        cluster.apply_fault("restart", "all")
        read_all_keys_without_each_node(cluster, recorder)
        assert_no_new_members(cluster)
        assert_no_damage_reports(cluster)
