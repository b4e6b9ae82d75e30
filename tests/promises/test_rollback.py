"""A disk loses synced writes that no monitor has seen, and the other holder of those writes is marked down."""

import signal
import time

import pytest

from promises.faults import apply_faults, apply_monitor_faults, send_signal, wait_for_partner_records


def roll_back_and_expect_outage(cluster, recorder, stale_node, damaged_node, intact_node, has_monitors):
    send_signal(cluster, signal.SIGKILL, damaged_node, intact_node)
    cluster.apply_fault("kill", f"node:{intact_node}" if has_monitors else "all")
    apply_faults(cluster, "kill", damaged_node)
    with recorder.expect_outage():
        apply_faults(cluster, "rollback", damaged_node)
        apply_monitor_faults(cluster, "restart")
        apply_faults(cluster, "restart", damaged_node, stale_node)
        cluster.wait_for_node(intact_node, up=False)
        cluster.wait_for_node(stale_node, up=True)
        cluster.wait_for_node(damaged_node, up=True)
        time.sleep(1.5)
    generation = cluster.get_node_status(damaged_node)["generation"]
    print("generation of the damaged node:", generation)
    assert has_monitors or generation == 1, "the monitors detected the rollback"
    apply_faults(cluster, "restart", intact_node)


@pytest.mark.parametrize("has_monitors", [True, False])
def test_rollback_in_a_group_that_ran_on_two_voters(record_load, generator, has_monitors):
    with record_load(nodes=3) as (cluster, recorder):
        stale_node, damaged_node, intact_node = generator.sample(range(3), 3)
        apply_faults(cluster, "kill", stale_node)
        wait_for_partner_records(cluster, damaged_node)
        if not has_monitors:
            apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "snapshot", damaged_node)
        recorder.wait_for_writes(5 if has_monitors else 100)
        roll_back_and_expect_outage(cluster, recorder, stale_node, damaged_node, intact_node, has_monitors)


def test_rollback_after_the_third_voter_failed_without_monitors(record_load, generator):
    """The snapshot has no partner record. Only the node that lacks the writes knows that the monitors were down."""
    with record_load(nodes=3) as (cluster, recorder):
        stale_node, damaged_node, intact_node = generator.sample(range(3), 3)
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "snapshot", damaged_node)
        wait_for_partner_records(cluster, stale_node)
        recorder.wait_for_writes(5)  # Their syncs cover the record.
        apply_faults(cluster, "kill", stale_node)
        recorder.wait_for_writes(5)
        roll_back_and_expect_outage(cluster, recorder, stale_node, damaged_node, intact_node, has_monitors=False)


def test_wait_for_all_voters_needs_no_partner_record(record_load, generator):
    with record_load(nodes=3) as (cluster, recorder):
        config = cluster.config_path.read_text()
        cluster.config_path.write_text(config.replace("wait_for_all_voters = false", "wait_for_all_voters = true"))
        apply_faults(cluster, "kill", 0, 1, 2)
        cluster.start()
        cluster.wait_until_clean()
        stale_node, damaged_node, intact_node = generator.sample(range(3), 3)
        apply_faults(cluster, "kill", stale_node)
        cluster.wait_for_node(stale_node, up=False)
        recorder.read_all_keys()  # Every group has a new primary.
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "snapshot", damaged_node)
        recorder.wait_for_writes()
        roll_back_and_expect_outage(cluster, recorder, stale_node, damaged_node, intact_node, has_monitors=False)


def test_power_cut_after_which_one_node_stays_down(record_load, generator):
    with record_load(nodes=3) as (cluster, recorder):
        absent_node, *returning_nodes = generator.sample(range(3), 3)
        time.sleep(4)  # Nodes that received no echo would have saved partners by now.
        cluster.apply_fault("power-loss", "all")
        apply_monitor_faults(cluster, "restart")
        apply_faults(cluster, "restart", *returning_nodes)
        recorder.read_all_keys()
        apply_faults(cluster, "restart", absent_node)
