"""P1, P2, P57, P62: disks return to an earlier state together with etcd. Rules E3 and O serve no replaced value."""

import signal
import time

import pytest

from cluster import restores
from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.processes import pause_process
from cluster.restores import (
    KEYS,
    assert_no_stale_read,
    assert_override_needs_confirmation,
    assert_value_is_served,
    copy_store,
    kill_nodes,
    list_endangered_groups,
    lose_etcd,
    put_objects,
    restore_store,
    save_snapshot,
    start_nodes,
    start_three_nodes,
    stop_nodes,
)
from cluster.status_codes import OK
from cluster.test_partial_partitions import PartitionedDeployment, cut_links

LOG_SYNC_DELAY_S = 2  # An idle node syncs its commit index within this time.


def roll_back_within_one_boot(deployment):
    deployment.put_object("key", b"old")
    copy_store(deployment, 0)
    deployment.wait_until_clean()
    stop_nodes(deployment, 2)
    deployment.put_object("key", b"new")
    deployment.stop_processes(*MONITORS)
    kill_nodes(deployment, 0)
    restore_store(deployment, 0)
    deployment.replace_etcd(restores_snapshot=False)


def roll_back_to_a_stop(deployment, changes_machine=False):
    """etcd and node 0 return to a stop before the put of "new". It is graceful, unless the node `changes_machine`."""
    stop_node = kill_nodes if changes_machine else stop_nodes
    deployment.put_object("key", b"old")
    deployment.wait_until_clean()
    stop_node(deployment, 0)
    copy_store(deployment, 0)
    save_snapshot(deployment)
    restores.start_on_another_machine(deployment, 0) if changes_machine else deployment.start_node(0)
    deployment.wait_until_clean()
    deployment.restart_node(2)  # Its boot stores a lost epoch at once. A running node takes up to a second.
    kill_nodes(deployment, 2)  # It keeps its proof file.
    deployment.put_object("key", b"new")
    deployment.stop_processes(*MONITORS)
    stop_node(deployment, 0)
    restore_store(deployment, 0)
    restores.replace_backups(deployment, {})
    deployment.replace_etcd(restores_snapshot=True)


def roll_back_to_a_former_machine(deployment):
    """Only node 1 sees the boot of node 0 on another machine."""
    deployment.put_object("key", b"old")
    deployment.wait_until_clean()
    kill_nodes(deployment, 0, 2)
    copy_store(deployment, 0)
    save_snapshot(deployment)
    restores.start_on_another_machine(deployment, 0)
    restores.put_with_trusted_disks(deployment, b"new", absent_node=2)
    deployment.stop_processes(*MONITORS, "node-0", signal_number=signal.SIGKILL)
    restore_store(deployment, 0)
    restores.replace_backups(deployment, {})
    deployment.replace_etcd(restores_snapshot=True)


@pytest.mark.parametrize("roll_back", [roll_back_within_one_boot, roll_back_to_a_stop, roll_back_to_a_former_machine])
def test_two_restarted_nodes_wait_for_the_only_holder_of_a_write(roll_back):
    with Deployment() as deployment:
        start_three_nodes(deployment)
        roll_back(deployment)
        kill_nodes(deployment, 1)
        deployment.start_monitors()
        start_nodes(deployment, (0, 2))
        assert_override_needs_confirmation(deployment, 1)
        assert_no_stale_read(deployment, timeout_s=3)
        deployment.start_node(1)
        assert_value_is_served(deployment)


@pytest.mark.parametrize("roll_back", [roll_back_within_one_boot, roll_back_to_a_stop])
def test_a_group_that_a_rollback_endangers_needs_a_second_confirmation(roll_back):
    with Deployment() as deployment:
        start_three_nodes(deployment)
        roll_back(deployment)
        kill_nodes(deployment, 1)
        deployment.start_monitors()
        start_nodes(deployment, (0, 2))
        restores.override_quorum(deployment, 1)
        groups = list_endangered_groups(deployment, 1) + deployment.run_json("trust-disks", "--dry-run")["groups"]
        assert_promise(groups == [0], "neither declare-lost nor trust-disks lists the group")
        assert_no_stale_read(deployment, timeout_s=3)


def test_a_running_witness_reveals_a_return_to_a_former_machine():
    """Node 2 keeps running and has seen the boot of node 0 on another machine, which the snapshot lacks."""
    with Deployment() as deployment:
        start_three_nodes(deployment)
        save_snapshot(deployment)
        deployment.restart_node(0)
        deployment.put_object("key", b"old")
        deployment.wait_until_clean()
        kill_nodes(deployment, 0)
        copy_store(deployment, 0)
        restores.start_on_another_machine(deployment, 0)
        deployment.wait_until_clean()
        deployment.stop_processes(*MONITORS)
        kill_nodes(deployment, 0, 1)
        restore_store(deployment, 0)
        restores.replace_backups(deployment, {})
        deployment.replace_etcd(restores_snapshot=True)
        deployment.start_monitors()
        deployment.start_node(0)
        restores.override_quorum(deployment, 1)
        assert_promise(list_endangered_groups(deployment, 1) == [0], "the group is not listed")


def test_declare_lost_lists_no_group_whose_other_disks_are_proven_intact():
    with Deployment() as deployment:
        start_three_nodes(deployment)
        deployment.put_object("key", b"value")
        restores.wait_until_monitors_are_named(deployment)
        restores.replace_etcd_and_wait(deployment)
        kill_nodes(deployment, 0, 1, 2)
        start_nodes(deployment, (0, 2))
        assert_value_is_served(deployment, b"value")
        assert list_endangered_groups(deployment, 1) == []


@pytest.mark.parametrize(
    "holder_signal, changes_machine",
    [(None, False), (signal.SIGTERM, False), (signal.SIGKILL, True)],
    ids=["running_holder", "restarted_holder", "proof_file_of_a_former_machine"],
)
def test_a_holder_that_answers_only_as_a_witness_keeps_its_write(network, holder_signal, changes_machine):
    """The only holder of the write completes the quorum, but fails before it reaches another node."""
    with PartitionedDeployment() as deployment:
        deployment.start_with_marked_links(network, [("node-1", "node-0"), ("node-1", "node-2")], 1, node_count=3)
        roll_back_to_a_stop(deployment, changes_machine)
        if holder_signal:
            deployment.stop_processes("node-1", signal_number=holder_signal)
        else:
            pause_process(deployment.processes["node-1"].pid)
        deployment.start_monitors()
        start_nodes(deployment, (0, 2))
        restores.wait_for_missing_witnesses(deployment, 1)
        incarnation = deployment.get_node_status(2)["incarnation"]
        cut_links(network)
        deployment.start_node(1) if holder_signal else deployment.processes["node-1"].send_signal(signal.SIGCONT)
        deployment.wait_for_node(0, up=True, generation=2)
        wait_until(lambda: deployment.get_node_status(2)["incarnation"] > incarnation, "node 2 boots")
        kill_nodes(deployment, 1)
        assert_no_stale_read(deployment, timeout_s=5)

        network.load_firewall_rules("flush chain inet fault input\n")
        deployment.start_node(1)
        deployment.wait_until_clean()
        assert_value_is_served(deployment)
        assert deployment.get_node_status(2)["generation"] == 1


@pytest.mark.parametrize("boots_on_empty_directory", [False, True])
def test_a_disk_from_before_a_repair_does_not_replace_a_write(boots_on_empty_directory):
    """Node 0 passes a repair on an older copy of its disk. The original then has the boot count of its successor."""
    with Deployment() as deployment:
        data, original = deployment.directory / "data-0", deployment.directory / "original-0"
        start_three_nodes(deployment)
        stop_nodes(deployment, 0)
        copy_store(deployment, 0)
        save_snapshot(deployment)
        deployment.start_node(0)
        deployment.wait_until_clean()
        put_objects(deployment, b"old", 100 * ["key"])  # The original's sequence stays ahead of the copy's.
        deployment.wait_until_clean()
        deployment.stop_processes(*MONITORS)
        stop_nodes(deployment, 0, 1, 2)
        data.rename(original)
        (deployment.directory / "backup-0").rename(data)
        lose_etcd(deployment, backups={})
        start_nodes(deployment, range(3))
        deployment.wait_until_clean()

        generation = deployment.get_node_status(0)["generation"]
        stop_nodes(deployment, 2)
        deployment.put_object("key", b"new")
        stop_nodes(deployment, 0)
        kill_nodes(deployment, 1)
        restores.wipe_store(deployment, 0)
        deployment.start_node(2)
        if boots_on_empty_directory:  # The node starts before the original is mounted.
            deployment.start_node(0)
            deployment.wait_for_node(0, up=True, generation=generation + 1)
            stop_nodes(deployment, 0)
            restores.wipe_store(deployment, 0)
        original.rename(data)
        deployment.start_node(0)
        for node in range(3):
            deployment.wait_for_node(node, up=node != 1)
        assert_no_stale_read(deployment, timeout_s=5)
        deployment.start_node(1)
        deployment.wait_until_clean()
        assert_value_is_served(deployment)


@pytest.mark.parametrize("has_uncommitted_put", [False, True], ids=["prefix", "uncommitted_put"])
@pytest.mark.parametrize("changes_leader", [False, True])
def test_repair_keeps_a_write_beside_a_restored_disk(changes_leader, has_uncommitted_put):
    with Deployment() as deployment:
        restores.start_and_save_snapshot(deployment)
        primary = deployment.run_json("locate", "key")["primary"]
        intact_node, restored_node = sorted(set(range(3)) - {primary})
        if has_uncommitted_put:
            for node in (intact_node, restored_node):
                pause_process(deployment.processes[f"node-{node}"].pid)
            deployment.run("put", "key", "-", "--timeout-s", 1, stdin=b"unacknowledged", check=False)
        kill_nodes(deployment, 0, 1, 2)
        copy_store(deployment, restored_node)
        if changes_leader:
            restores.restart_monitors(deployment)
        start_nodes(deployment, (intact_node, restored_node))
        deployment.put_object("key", b"new")
        lose_etcd(deployment, backups={})
        restore_store(deployment, restored_node)
        start_nodes(deployment, range(3))
        assert_value_is_served(deployment)


@pytest.mark.parametrize("changes_leader", [False, True])
def test_repair_keeps_a_write_beside_a_replaced_disk(changes_leader):
    with Deployment() as deployment:
        restores.start_and_save_snapshot(deployment)
        restores.replace_stopped_node(deployment, 1, 4)
        stop_nodes(deployment, 2, 0)
        if changes_leader:
            restores.restart_monitors(deployment)
        deployment.start_node(0)
        deployment.put_object("key", b"new")
        stop_nodes(deployment, 0, 4)
        restores.wipe_store(deployment, 4)
        deployment.start_node(4)
        restores.override_quorum(deployment, 0, 2)
        deployment.wait_for_node(4, generation=2)
        lose_etcd(deployment, backups={})
        start_nodes(deployment, (0, 1, 2, 4))
        assert_value_is_served(deployment)


def restore_node_0_after_a_repair(deployment, restores_snapshot):
    """Loses etcd and the map backups beside running nodes, starts the two former voters, and restarts all nodes."""
    restores.replace_etcd_and_wait(deployment, loses_backups=True, restores_snapshot=restores_snapshot)
    start_nodes(deployment, (1, 2))
    wait_until(lambda: deployment.run_json("status")["up_node_count"] == 5, "the former voters are up")
    stop_nodes(deployment, 0, 1, 2, 4, 5)
    restore_store(deployment, 0)
    start_nodes(deployment, (0, 1, 2, 4, 5))


def test_group_serves_beside_a_restored_disk_with_an_equal_log():
    with Deployment() as deployment:
        restores.start_and_replace_two_voters(deployment, changes_leader=True)
        deployment.restart_node(deployment.run_json("locate", "key")["primary"])
        stop_nodes(deployment, 0)  # It is not the primary at its next boot, so its log equals those of the others.
        deployment.put_object("key", b"new")
        deployment.start_node(0)
        deployment.wait_until_clean()
        time.sleep(LOG_SYNC_DELAY_S)
        copy_store(deployment, 0)
        deployment.restart_node(0)
        restore_node_0_after_a_repair(deployment, restores_snapshot=False)
        assert_value_is_served(deployment)


def test_group_serves_if_the_restored_disk_is_the_only_voter_of_the_snapshot():
    with Deployment() as deployment:
        restores.start_and_replace_two_voters(deployment, changes_leader=True)
        primary = deployment.run_json("locate", "key")["primary"]
        deployment.processes[f"node-{primary}"].send_signal(signal.SIGSTOP)  # Starts a term without a boot.
        deployment.wait_for_node(primary, up=False)
        deployment.processes[f"node-{primary}"].send_signal(signal.SIGCONT)
        deployment.put_object("key", b"new")
        deployment.wait_until_clean()
        time.sleep(LOG_SYNC_DELAY_S)
        copy_store(deployment, 0)
        deployment.run("throttle", "2GB")  # The epoch mark raises the durable sequence.
        time.sleep(restores.EPOCH_MARK_DELAY_S)
        restore_node_0_after_a_repair(deployment, restores_snapshot=True)
        assert_value_is_served(deployment)


def start_new_term(deployment):
    primary = deployment.run_json("locate", "key")["primary"]
    stop_nodes(deployment, primary)
    deployment.start_node(primary)
    deployment.get_object("key")


@pytest.mark.parametrize("restored_log", [None, "equal", "shorter"])
def test_repair_keeps_a_write_beside_a_past_member_that_has_seen_a_lost_epoch(restored_log):
    with Deployment() as deployment:
        start_three_nodes(deployment)
        restored_node = deployment.run_json("locate", "key")["primary"]
        past_member, stopped_node = sorted(set(range(3)) - {restored_node})
        new_node = past_member + 3
        stop_nodes(deployment, stopped_node)
        deployment.put_object("key", b"old")
        if restored_log == "shorter":
            time.sleep(LOG_SYNC_DELAY_S)
            copy_store(deployment, restored_node)
        deployment.start_node(new_node)
        wait_until(lambda: new_node in deployment.get_nodes(), "the new node registers")
        deployment.run("replace", f"node:{past_member}", f"node:{new_node}")
        wait_until(lambda: past_member not in deployment.run_json("locate", "key")["voters"], "the voter change")
        time.sleep(LOG_SYNC_DELAY_S)
        if restored_log == "equal":
            copy_store(deployment, restored_node)
        start_new_term(deployment)
        save_snapshot(deployment)
        deployment.run("throttle", "1GB")  # Commits an epoch that the snapshot lacks.
        time.sleep(restores.EPOCH_MARK_DELAY_S)
        kill_nodes(deployment, past_member)
        start_new_term(deployment)
        deployment.put_object("key", b"new")
        lose_etcd(deployment, backups={})
        if restored_log:
            restore_store(deployment, restored_node)
        start_nodes(deployment, (0, 1, 2, new_node))
        assert_value_is_served(deployment)


def test_repair_keeps_the_writes_on_a_disk_that_the_snapshot_does_not_know():
    with Deployment() as deployment:
        restores.start_with_objects(deployment)
        save_snapshot(deployment)
        restores.replace_disk(deployment, 1)
        deployment.wait_until_clean()
        copy_store(deployment, 0)
        stop_nodes(deployment, 2)
        put_objects(deployment, b"second")
        lose_etcd(deployment, backups={})
        restore_store(deployment, 0)
        start_nodes(deployment, range(3))
        deployment.wait_until_clean()
        stop_nodes(deployment, 1)
        assert set(restores.read_values(deployment)) == {b"second"}


def restart_from_backups(deployment, nodes):
    """Restores `nodes` beside an empty etcd, starts all servers, and confirms the loss if the groups wait."""
    deployment.replace_etcd(restores_snapshot=False)
    for node in nodes:
        restore_store(deployment, node)
    deployment.start_monitors()
    start_nodes(deployment, range(3))
    restores.wait_for_repair(deployment)
    wait_until(lambda: deployment.run_json("status")["up_node_count"] == 3, "all nodes are up")
    deployment.run("declare-lost", "--yes", "--timeout-s", 30)


def restore_all_nodes(deployment, overwrite_count):
    """The copy of node 1 is of a former store, and is newer than the others by `overwrite_count` puts of each key."""
    for node in (0, 2):
        copy_store(deployment, node)
    put_objects(deployment, b"second", overwrite_count * KEYS)
    deployment.wait_until_clean()
    copy_store(deployment, 1)
    restores.replace_disk(deployment, 1)
    deployment.wait_until_clean()
    deployment.stop_processes(*MONITORS)  # Each writes its backup of the map.
    kill_nodes(deployment, 0, 1, 2)
    restart_from_backups(deployment, range(3))


def test_values_do_not_change_after_a_restore_of_all_nodes():
    with Deployment() as deployment:
        restores.start_with_objects(deployment)
        restore_all_nodes(deployment, overwrite_count=1)
        values = restores.read_during_restarts(deployment)
        assert all(other == values[0] for other in values), values


def test_puts_after_a_restore_of_all_nodes_are_kept():
    with Deployment() as deployment:
        restores.start_with_objects(deployment, group_count=1)
        restore_all_nodes(deployment, overwrite_count=4)
        put_objects(deployment, b"third")
        values = restores.read_during_restarts(deployment)
        assert all(set(other) == {b"third"} for other in values), values


def restore_during_catch_up(deployment):
    """Interrupts a catch-up of the stopped node 1, and restores nodes 0 and 2 from their backups."""
    with BulkClient(deployment) as client:
        assert set(run_requests(lambda key: client.put_object(key, b"filler"), make_keys(10_000, 20))) == {OK}
    restores.start_slow_catch_up(deployment)
    kill_nodes(deployment, 0, 2)
    time.sleep(1)  # Node 1 writes the installed records to its journal.
    stop_nodes(deployment, 1)
    deployment.stop_processes(*MONITORS)
    restart_from_backups(deployment, (0, 2))


def test_puts_after_a_restore_beside_an_unfinished_catch_up_are_kept():
    with Deployment() as deployment:
        restores.start_with_objects(deployment, group_count=1)
        stop_nodes(deployment, 1)
        for node in (0, 2):
            copy_store(deployment, node)
        put_objects(deployment, b"second", 10 * KEYS)
        restore_during_catch_up(deployment)
        deployment.run("wait-clean", "--timeout-s", 5, check=False)
        stop_nodes(deployment, 0)
        put_objects(deployment, b"third")
        stop_nodes(deployment, 2)
        deployment.start_node(0)
        deployment.wait_for_node(0, up=True)
        assert deployment.run_json("head", KEYS[0])["size"] == len(b"third")
        assert deployment.run("get", KEYS[0], "-", "--timeout-s", 10).stdout == b"third"


@mark_known_issue("a primary that copies the newest log counts as diverged", is_certain=False)
def test_group_serves_the_log_of_the_intact_voter():
    """Two voters are restored. The third keeps its disk, with the newest log and an unfinished catch-up."""
    with Deployment() as deployment:
        restores.start_with_objects(deployment, group_count=1)
        for node in (0, 2):
            copy_store(deployment, node)
        put_objects(deployment, b"second")
        deployment.wait_until_clean()
        stop_nodes(deployment, 1)
        restore_during_catch_up(deployment)
        result = deployment.run("get", KEYS[0], "-", "--timeout-s", 15, check=False)
        assert_promise(result.stdout == b"second", (result.stdout, result.stderr))
