"""Power loss and corruption while the journal overwrites the files of collected segments."""

import pytest

from promises.faults import (
    apply_faults,
    assert_no_damage_reports,
    assert_no_new_members,
    read_all_keys_without_each_node,
)
from promises.stores import CAPACITY_BYTES, run_overwrites, wait_for_segment_reuse


@pytest.mark.usefixtures("disk_directory")
def test_power_loss_and_corruption_in_reused_segments(record_load, generator):
    with record_load(nodes=3, capacity_bytes=CAPACITY_BYTES, sync_delay_ms=2) as (cluster, recorder):
        recorder.size_weights = {100: 1, 4096: 1}
        first_node, second_node, corrupted_node = generator.sample(range(3), 3)
        with run_overwrites(recorder):
            wait_for_segment_reuse(cluster, first_node)
            apply_faults(cluster, generator.choice(("kill", "power-loss")), first_node)
            apply_faults(cluster, "restart", first_node)
            wait_for_segment_reuse(cluster, second_node)
            cluster.apply_fault("power-loss", "all")
            cluster.apply_fault("restart", "all")
            recorder.read_all_keys()
            wait_for_segment_reuse(cluster, corrupted_node)
            assert_no_damage_reports(cluster)
            apply_faults(cluster, "kill", corrupted_node)
            for _ in range(10):
                cluster.apply_fault("corrupt", f"node:{corrupted_node}", seed=generator.randrange(2**31))
            apply_faults(cluster, "restart", corrupted_node)
            wait_for_segment_reuse(cluster, corrupted_node)  # Collection has copied damaged payloads by now.
        cluster.wait_until_clean()
        apply_faults(cluster, "kill", first_node, second_node)  # Makes the corrupted node the primary of every group.
        for node in (first_node, second_node):
            cluster.wait_for_node(node, up=False)
        apply_faults(cluster, "restart", first_node)
        recorder.read_all_keys()
        apply_faults(cluster, "restart", second_node)
        read_all_keys_without_each_node(cluster, recorder)
        assert "is now missing" in cluster.read_log(f"node-{corrupted_node}"), "no damage was read"
        assert_no_new_members(cluster)
