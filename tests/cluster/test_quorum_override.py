"""P57, P59: an operator overrides the witnesses (rule E5), or the map has forked within the limits of the fault model.

Rules E6 and Q then keep the displaced writes.
"""

import signal
import time

import pytest

from cluster import restores
from cluster.deployment import INITIAL_NODES, MONITORS, NODES, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.restores import (
    MANY_KEYS,
    assert_no_stale_read,
    assert_value_is_served,
    copy_store,
    kill_nodes,
    lose_etcd,
    put_objects,
    read_values,
    restore_store,
    save_snapshot,
    start_nodes,
    start_three_nodes,
    stop_nodes,
    wipe_store,
)
from cluster.status_codes import CONDITION_FAILED, UNAVAILABLE
from cluster.test_partial_partitions import PartitionedDeployment, cut_links

DRAINED_NODE = 3
LATE_NODES = (3, 4, 5)


def test_commands_name_the_cause_without_a_quorum():
    with Deployment() as deployment:
        start_three_nodes(deployment)
        deployment.stop_processes(*MONITORS)
        lose_etcd(deployment, restores.read_backups(deployment), restores_snapshot=False)
        deployment.start_node(0)
        restores.assert_override_needs_confirmation(deployment, 1, 2)
        for command in (["maintenance", "on"], ["drain", "node:0"], ["safe-to-destroy", "node:0"]):
            result = deployment.run(*command, "--timeout-s=2", check=False)
            assert result.returncode == UNAVAILABLE, (command, result.stderr)
            assert b"the map cannot change now" in result.stderr and b"nodes 1, 2" in result.stderr, command


def test_only_named_nodes_are_given_up_after_a_confirmation(deployment):
    lose_etcd(deployment, restores.move_all_groups_after_a_backup(deployment))
    wipe_store(deployment, 1)
    start_nodes(deployment, (*INITIAL_NODES, 6))
    restores.assert_override_needs_confirmation(deployment, 8)
    deployment.run("rebuild-map", stdin=b"lose data\n")
    deployment.wait_for_node(1, up=True, generation=2)
    assert restores.list_endangered_groups(deployment, 8) == list(range(24))
    assert_no_stale_read(deployment, key=MANY_KEYS[0], timeout_s=2)
    assert deployment.run("rebuild-map", "node:6", "node:8", "--yes", check=False).returncode == CONDITION_FAILED
    assert b"not confirmed" in deployment.run("rebuild-map", "node:8", stdin=b"yes\n", check=False).stderr
    deployment.run("rebuild-map", "node:8", stdin=b"lose data\n")
    assert set(read_values(deployment, MANY_KEYS)) == {b"new"}  # Node 6 held them all.


@pytest.mark.parametrize(
    "last_rack, is_drained, destroyed_nodes",
    [(None, False, (1, 2)), ("r3", True, (1, 2)), ("r0", False, (1, 2)), ("r3", True, (1, 2, 3))],
    ids=["single_survivor", "drained_survivor", "survivors_in_one_rack", "drained_node_destroyed"],
)
def test_groups_restart_on_the_new_disks_of_destroyed_nodes(last_rack, is_drained, destroyed_nodes):
    racks = ["r0", "r1", "r2", *([last_rack] if last_rack else [])]
    with Deployment() as deployment:
        deployment.create(group_count=1 if last_rack else 4, node_count=len(racks))
        deployment.start_etcd()
        deployment.start_monitors()
        for node, rack in enumerate(racks):
            deployment.start_node(node, rack=rack)
        deployment.wait_until_clean()
        if is_drained:
            deployment.run("drain", "node:3")
        put_objects(deployment, b"value")
        deployment.wait_until_clean()
        kill_nodes(deployment, *range(len(racks)))
        deployment.replace_etcd(restores_snapshot=False)
        for node in destroyed_nodes:
            wipe_store(deployment, node)
        for node, rack in enumerate(racks):
            deployment.start_node(node, rack=rack)

        def restart_groups():
            deployment.run("declare-lost", "--yes", check=False)
            return restores.get_status(deployment).get("clean")

        wait_until(restart_groups, "declare-lost restarts the groups", timeout_s=40)
        assert set(read_values(deployment)) == {b"value"}
        assert not last_rack or deployment.get_node_status(3)["in"] != is_drained


def test_declare_lost_lists_a_group_whose_second_voter_has_not_copied_the_lineage(network):
    with PartitionedDeployment() as deployment:
        deployment.start_with_marked_links(network, [("node-1", "node-0"), ("node-1", "node-2")], 1, node_count=3)
        deployment.put_object("key", b"value")
        restores.wait_until_monitors_are_named(deployment)
        incarnation = deployment.get_node_status(1)["incarnation"]
        kill_nodes(deployment, 0, 1, 2)  # As a running primary, node 1 would refill the empty disks.
        for node in (0, 2):
            wipe_store(deployment, node)
        start_nodes(deployment, (1, 0, 2))
        for node in (0, 2):
            deployment.wait_for_node(node, up=True, generation=2)
        wait_until(lambda: deployment.get_node_status(1)["incarnation"] > incarnation, "node 1 has booted")
        cut_links(network)
        deployment.run("declare-lost", "--yes", "--timeout-s", 30)
        restores.replace_etcd_and_wait(deployment)
        kill_nodes(deployment, 1)
        assert_promise(restores.list_endangered_groups(deployment, 1) == [0], "the group is not listed")


def skip_epochs(deployment):
    """Each restart of the monitors skips epochs, so that those of a later history are almost certainly lower."""
    for restart_count in range(5):
        restores.restart_monitors(deployment)
        deployment.run("throttle", f"{restart_count + 1}GB", "--timeout-s", 60)


def test_the_backup_of_an_abandoned_history_is_not_continued(deployment):
    """All machines but that of monitor 2 are restored."""
    deployment.stop_processes(*NODES)
    for node in INITIAL_NODES:
        copy_store(deployment, node)
    save_snapshot(deployment)
    start_nodes(deployment)
    deployment.wait_until_clean()
    skip_epochs(deployment)
    restores.replace_etcd_and_wait(deployment)
    deployment.wait_until_clean()
    deployment.stop_processes(*MONITORS)
    kill_nodes(deployment, *INITIAL_NODES)
    deployment.replace_etcd(restores_snapshot=True)
    for node in INITIAL_NODES:
        restore_store(deployment, node)
    for index in (0, 1):
        (deployment.directory / f"monitor-{index}.map").unlink()
        deployment.start_monitor(index)
    start_nodes(deployment)
    deployment.wait_until_clean()
    put_objects(deployment, b"new", MANY_KEYS)

    deployment.start_monitor(2)
    deployment.wait_until_monitors_are_up()
    deployment.run("maintenance", "on")
    deployment.stop_processes(*MONITORS[:2])
    deployment.run("maintenance", "off")
    deployment.restart_node(0)
    assert deployment.run_json("status")["recovery_bytes_per_s"] == 0
    assert set(read_values(deployment, MANY_KEYS)) == {b"new"}
    assert {node["generation"] for node in deployment.get_nodes().values()} == {1}


def test_a_late_node_of_a_restored_site_stops_nothing_and_keeps_its_writes(deployment):
    """etcd, the backups and the disks of all nodes but one go back together."""
    put_objects(deployment, b"old", MANY_KEYS)
    deployment.stop_processes(*NODES)
    backups = restores.save_etcd_and_backups(deployment)
    for node in range(5):
        copy_store(deployment, node)
    start_nodes(deployment)
    deployment.wait_until_clean()
    put_objects(deployment, b"lost", MANY_KEYS)
    deployment.wait_until_clean()
    late_keys = {key for key in MANY_KEYS if 5 in deployment.run_json("locate", key)["voters"]}
    lose_etcd(deployment, backups)
    for node in range(5):
        restore_store(deployment, node)
        deployment.start_node(node)
    put_objects(deployment, b"new", MANY_KEYS)

    deployment.start_node(5)
    deployment.wait_for_node(5, up=True)
    deployment.wait_until_clean()
    stop_nodes(deployment, 0, 3)  # Node 5 is then one of the two voters of its groups.
    assert set(read_values(deployment, MANY_KEYS)) == {b"new"}
    assert_promise(restores.list_quarantined_keys(deployment) >= late_keys, late_keys)


@pytest.mark.parametrize("reuses_ids", [False, True])
@pytest.mark.parametrize("loses_backups", [False, True])
def test_late_nodes_of_an_abandoned_history_quarantine_its_write(loses_backups, reuses_ids):
    """The group moves to LATE_NODES and takes a write. All other machines are then restored."""
    with Deployment() as deployment:
        start_three_nodes(deployment)
        if reuses_ids:
            restores.add_and_remove_nodes(deployment, LATE_NODES)
            for node in LATE_NODES:
                wipe_store(deployment, node)
        deployment.put_object("key", b"old")
        stop_nodes(deployment, 0, 1, 2)
        for node in range(3):
            copy_store(deployment, node)
        save_snapshot(deployment)
        start_nodes(deployment)
        wait_until(lambda: deployment.run_json("status")["up_node_count"] == 6, "all nodes are up")
        deployment.run("add", *(f"node:{node}" for node in LATE_NODES))
        deployment.run("drain", "node:0", "node:1", "node:2")
        deployment.wait_until_clean()
        deployment.put_object("key", b"new")
        lose_etcd(deployment, backups={})
        for node in range(3):
            restore_store(deployment, node)
            deployment.start_node(node)
        deployment.wait_until_clean()
        restores.replace_etcd_and_wait(deployment, loses_backups)
        start_nodes(deployment, LATE_NODES)
        wait_until(lambda: deployment.run_json("status")["up_node_count"] == 6, "the late nodes join", timeout_s=30)
        restores.assert_write_is_quarantined(deployment)


def run_first_history(deployment, network, is_map_outdated):
    """Starts a term without a write. Only node 0 and the paused DRAINED_NODE keep its epochs."""
    start_nodes(deployment, range(3))
    deployment.wait_until_clean()
    skip_epochs(deployment)
    deployment.start_node(DRAINED_NODE)
    wait_until(lambda: deployment.get_nodes().get(DRAINED_NODE, {}).get("up"), "the new node is up")
    deployment.run("drain", f"node:{DRAINED_NODE}")
    deployment.wait_until_clean()
    if is_map_outdated:
        cut_links(network)
    deployment.restart_node(deployment.run_json("locate", "key")["primary"])
    save_snapshot(deployment, "later.snapshot")
    deployment.processes[NODES[DRAINED_NODE]].send_signal(signal.SIGSTOP)
    deployment.stop_processes(*MONITORS, *NODES[:3], signal_number=signal.SIGKILL)
    time.sleep(7)  # TCP discards the unsent messages of the killed monitors.


def run_second_history(deployment, backups, epoch_count):
    """After a false confirmation, the restored nodes 1 and 2 acknowledge "new", and keep it on intact disks."""
    deployment.replace_etcd(restores_snapshot=True)
    restores.replace_backups(deployment, backups)
    deployment.start_monitors()
    for node in (1, 2):
        restore_store(deployment, node)
        deployment.start_node(node)
    restores.override_quorum(deployment, 0)
    for rate in range(1, epoch_count):
        deployment.run("throttle", f"{rate}GB")
    deployment.put_object("key", b"new")
    deployment.stop_processes(*MONITORS, *NODES[1:3], signal_number=signal.SIGKILL)


def start_after_both_losses(deployment, network, map_source, epoch_count):
    links = [(NODES[DRAINED_NODE], name) for name in (*MONITORS, *NODES[:3])]
    deployment.start_with_marked_links(network, links, group_count=1, node_count=3)
    deployment.put_object("key", b"old")
    deployment.wait_until_clean()
    stop_nodes(deployment, 0, 1, 2)
    backups = restores.save_etcd_and_backups(deployment)
    for node in (1, 2):
        copy_store(deployment, node)
    run_first_history(deployment, network, is_map_outdated=map_source == "outdated_node")
    run_second_history(deployment, backups, epoch_count)

    restores.replace_backups(deployment, {})
    if map_source == "later_snapshot":
        (deployment.directory / "later.snapshot").rename(deployment.directory / "etcd.snapshot")
    deployment.replace_etcd(restores_snapshot=map_source.endswith("snapshot"))
    deployment.start_monitors()
    network.load_firewall_rules("flush chain inet fault input\n")
    if map_source.endswith("node"):
        deployment.processes[NODES[DRAINED_NODE]].send_signal(signal.SIGCONT)
    else:
        kill_nodes(deployment, DRAINED_NODE)
        deployment.start_node(DRAINED_NODE)
    start_nodes(deployment, range(3))


@pytest.mark.parametrize("map_source", ["later_snapshot", "outdated_node", "current_node", "same_snapshot"])
def test_an_override_after_a_second_loss_of_etcd_keeps_the_history_of_most_witnesses(network, map_source):
    with PartitionedDeployment() as deployment:
        start_after_both_losses(deployment, network, map_source, epoch_count=2)
        assert_no_stale_read(deployment, timeout_s=5)
        deployment.run("rebuild-map", "--yes")
        assert_value_is_served(deployment)
        deployment.wait_until_clean()


def test_a_second_loss_of_etcd_keeps_the_write_of_a_history_with_one_epoch(network):
    """Its witnesses may not know yet that the epoch is certified, and then continue the first history."""
    with PartitionedDeployment() as deployment:
        start_after_both_losses(deployment, network, "later_snapshot", epoch_count=1)
        assert_no_stale_read(deployment, timeout_s=5)
        deployment.run("rebuild-map", "--yes")
        wait_until(lambda: deployment.run_json("status")["up_node_count"] == 4, "all nodes are up")
        deployment.run("declare-lost", "--yes", "--timeout-s", 30)
        if deployment.get_object("key") != b"new":
            restores.assert_write_is_quarantined(deployment, "--overwrite")
