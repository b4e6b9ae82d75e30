"""Faults in a cluster of this build and of the release that KASKADE_RELEASED_BINARY names."""

from cluster.harness import run_kaskade, wait_until
from cluster.releases import requires_release, upgrade_monitors
from promises.faults import (
    apply_faults,
    assert_no_damage_reports,
    assert_no_new_members,
    read_all_keys_without_each_node,
)
from promises.stores import CAPACITY_BYTES, list_segments, run_overwrites, wait_for_segment_reuse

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


def test_downgrade_is_refused_after_garbage_collection(record_load, select_release):
    with record_load(nodes=3, capacity_bytes=CAPACITY_BYTES, sync_delay_ms=0) as (cluster, recorder):
        recorder.size_weights = {100: 1, 4096: 1}
        upgrade_monitors(cluster, select_release)
        for node in range(3):
            apply_faults(cluster, "stop", node)
            apply_faults(cluster, "restart", node)
        with run_overwrites(recorder):
            for node in range(3):
                wait_for_segment_reuse(cluster, node)
            wait_until(lambda: list_segments(cluster, 0)[-1].name >= "8", "node 0 has a survivor segment")
            cluster.apply_fault("kill", "all")
            select_release("old")
            assert run_kaskade("cluster", "fault", cluster.directory, "restart", "node:0", check=False).returncode != 0
            assert "has format version 5" in cluster.read_log("node-0")
            select_release("new")
            cluster.apply_fault("restart", "all")
        read_all_keys_without_each_node(cluster, recorder)
        assert_no_new_members(cluster)
        assert_no_damage_reports(cluster)
