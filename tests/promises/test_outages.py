"""Power cuts of the whole cluster, a restored etcd, moving groups and overload."""

import concurrent.futures
import contextlib
import time

import pytest

from cluster.harness import RECOVERY_ACTIONS
from cluster.status_codes import CONDITION_FAILED
from promises.clients import NativeClient
from promises.faults import (
    apply_faults,
    apply_monitor_faults,
    assert_no_new_members,
    copy_etcd_directories,
    wait_for_awaited_nodes,
)


def test_power_cut_that_destroys_a_node(record_load, generator):
    """The groups wait for the destroyed node only until it returns with a replacement disk."""
    with record_load(nodes=3) as (cluster, recorder):
        cluster.apply_fault("power-loss", "all")
        apply_faults(cluster, "wipe", generator.randrange(3))
        cluster.apply_fault("restart", "all")
        recorder.wait_for_writes()
        recorder.read_all_keys()


def test_graceful_stop_of_a_group_that_ran_on_two_voters(record_load, generator):
    """The stop proves the disk intact, so one of those voters serves with the node that lacks the latest writes."""
    with record_load(nodes=3) as (cluster, recorder):
        stale_node, returning_node, absent_node = generator.sample(range(3), 3)
        apply_faults(cluster, "kill", stale_node)
        cluster.wait_for_node(stale_node, up=False)
        recorder.wait_for_writes()
        apply_faults(cluster, "stop", *generator.sample((returning_node, absent_node), 2))
        apply_faults(cluster, "restart", stale_node, returning_node)
        recorder.wait_for_writes()
        recorder.read_all_keys()
        apply_faults(cluster, "restart", absent_node)


@pytest.mark.parametrize("command", ["declare-lost", "trust-disks"])
def test_power_cut_after_which_a_rack_and_a_monitor_never_return(record_load, generator, command):
    with record_load(nodes=8, racks=4, groups=24) as (cluster, recorder):
        lost_rack, lost_monitor = generator.randrange(4), generator.randrange(3)
        cluster.apply_fault("power-loss", "all")
        cluster.apply_fault("wipe", f"rack:{lost_rack}")
        targets = [f"rack:{rack}" for rack in range(4) if rack != lost_rack]
        for target in [f"monitor:{monitor}" for monitor in range(3) if monitor != lost_monitor] + targets:
            cluster.apply_fault("restart", target)
        lost_nodes = [lost_rack, lost_rack + 4]
        for node in lost_nodes:
            cluster.wait_for_node(node, up=False)
        if command == "trust-disks":
            wait_for_awaited_nodes(cluster, lost_nodes)
        cluster.run(command, "--yes", *(f"node:{node}" for node in lost_nodes if command == "declare-lost"))
        recorder.wait_for_writes()
        recorder.read_all_keys()
        cluster.run("drain", f"rack:{lost_rack}")
        cluster.wait_until_clean()
        if command == "trust-disks":  # Nobody has stated yet that those disks are destroyed.
            result = cluster.run("safe-to-destroy", f"rack:{lost_rack}", check=False)
            assert result.returncode == CONDITION_FAILED and b"declare-lost" in result.stderr, result
            cluster.run("declare-lost", "--yes", f"rack:{lost_rack}")
        cluster.run("safe-to-destroy", f"rack:{lost_rack}")
        cluster.apply_fault("restart", "all")


@pytest.mark.parametrize("has_power_cut", [False, True])
def test_etcd_is_restored_to_voters_that_no_longer_hold_the_data(record_load, generator, has_power_cut):
    with record_load(nodes=6) as (cluster, recorder):
        apply_monitor_faults(cluster, "kill")
        copy_etcd_directories(cluster, "data", "snapshot")
        apply_monitor_faults(cluster, "restart")
        drained_nodes = [rack + generator.choice((0, 3)) for rack in range(3)]
        cluster.run("drain", *(f"node:{node}" for node in drained_nodes))
        cluster.wait_until_clean()
        recorder.wait_for_writes()
        if has_power_cut:
            cluster.apply_fault("power-loss", "all")
        apply_monitor_faults(cluster, "kill")
        copy_etcd_directories(cluster, "snapshot", "data")
        cluster.apply_fault("restart", "all")
        recorder.wait_for_writes()
        cluster.wait_until_clean()
        node = generator.choice(sorted(set(range(6)) - set(drained_nodes)))
        apply_faults(cluster, "kill", node)
        recorder.read_all_keys()
        apply_faults(cluster, "restart", node)
        cluster.wait_until_clean()
        assert_no_new_members(cluster)


def test_groups_move_back_and_forth_among_mostly_idle_nodes(record_load, generator):
    """Most epochs concern none of a node's groups, and a group returns to a node that has just deleted it."""
    with record_load(nodes=12, racks=4, groups=6) as (cluster, recorder):
        for _ in range(5):
            drained_rack, failed_node = f"rack:{generator.randrange(4)}", generator.randrange(12)
            action = generator.choice(("kill", "power-loss", "pause", "isolate"))
            apply_faults(cluster, action, failed_node)
            cluster.run("drain", drained_rack)
            recorder.wait_for_writes(generator.choice((5, 60)))
            apply_faults(cluster, RECOVERY_ACTIONS[action], failed_node)
            cluster.run("add", drained_rack)
            recorder.wait_for_writes(generator.choice((5, 60)))
        cluster.wait_until_clean()
        assert_no_new_members(cluster)


def test_writes_that_expire_in_an_overload_are_reported_truthfully(record_load, generator):
    """Slow disks shrink the client's window below its 300 callers, so writes expire in its admission queue."""
    with record_load(nodes=3) as (cluster, recorder):
        with contextlib.closing(NativeClient(cluster.config_path, 1000)) as client:

            def create_objects(end_s):
                while time.monotonic() < end_s:
                    recorder.create(client, 100)

            with concurrent.futures.ThreadPoolExecutor(300) as pool:
                recorder.create(client, 100)
                for node in range(3):
                    cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=200)
                results = pool.map(create_objects, [time.monotonic() + 4] * 300)
                time.sleep(2)
                apply_faults(cluster, "kill", generator.randrange(3))
                list(results)
            assert any("was not sent" in operation.detail for operation in recorder.operations), "no write expired"
            cluster.apply_fault("restart", "all")
