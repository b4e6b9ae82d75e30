"""P1, P2, P56: etcd is emptied or restored while the disks are intact. Rule E4 repairs it without a command."""

import shutil
import signal

import pytest

from cluster import restores
from cluster.deployment import MONITORS, NODES, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.restores import (
    MANY_KEYS,
    assert_no_stale_read,
    assert_value_is_served,
    kill_nodes,
    lose_etcd,
    read_values,
    save_snapshot,
    start_nodes,
    start_three_nodes,
    stop_nodes,
    wait_for_repair,
)
from cluster.status_codes import OK

OBJECTS = {key: f"value of {key}".encode() for key in MANY_KEYS}

with_each_etcd = pytest.mark.parametrize("restores_snapshot", [False, True], ids=["empty_etcd", "old_snapshot"])


def put_distinct_objects(deployment):
    for key, data in OBJECTS.items():
        deployment.put_object(key, data)


def assert_cluster_is_intact(deployment):
    wait_for_repair(deployment)
    deployment.wait_until_clean()
    assert {key: deployment.get_object(key) for key in OBJECTS} == OBJECTS
    assert {node["generation"] for node in deployment.get_nodes().values()} == {1}


@with_each_etcd
@pytest.mark.parametrize("loses_monitors", [False, True], ids=["monitors_survive", "monitors_are_lost"])
def test_etcd_is_repaired_while_the_nodes_serve(deployment, restores_snapshot, loses_monitors):
    with deployment.run_verified_load():
        epoch = deployment.drain_after_a_snapshot()
        if loses_monitors:
            deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
        deployment.replace_etcd(restores_snapshot)
        if loses_monitors:
            restores.replace_backups(deployment, {})
            deployment.start_monitors()
        wait_for_repair(deployment)
        assert deployment.run_json("wait-clean")["epoch"] >= epoch
        assert all(0 not in row["voters"] for row in deployment.explain_groups(24))
        deployment.restart_node(1)
        assert {node["generation"] for node in deployment.get_nodes().values()} == {1}


@with_each_etcd
@pytest.mark.parametrize("keeps_backups", [False, True])
def test_etcd_is_repaired_after_a_full_stop(deployment, restores_snapshot, keeps_backups):
    deployment.drain_after_a_snapshot()
    put_distinct_objects(deployment)
    deployment.stop_processes(*NODES)
    deployment.stop_processes(*MONITORS)
    lose_etcd(deployment, restores.read_backups(deployment) if keeps_backups else {}, restores_snapshot)
    start_nodes(deployment)
    assert_cluster_is_intact(deployment)
    assert not deployment.get_node_status(0)["in"]


def test_an_epoch_without_a_new_term_outlives_a_restore_and_a_power_cut(deployment):
    save_snapshot(deployment)
    deployment.run("throttle", "50MB")
    lose_etcd(deployment, backups={})
    restores.wait_for_missing_witnesses(deployment, *range(6))
    start_nodes(deployment)
    wait_for_repair(deployment)
    assert deployment.run_json("status")["recovery_bytes_per_s"] == 50_000_000
    deployment.wait_until_clean()


@pytest.mark.parametrize("source", ["old_backups", "old_snapshot"])
def test_repair_waits_for_witnesses_that_only_the_nodes_know(deployment, source):
    backups = restores.move_all_groups_after_a_backup(deployment)
    lose_etcd(deployment, backups if source == "old_backups" else {}, restores_snapshot=source == "old_snapshot")
    start_nodes(deployment)
    restores.wait_for_missing_witnesses(deployment, 6, 8)
    assert_no_stale_read(deployment, key=MANY_KEYS[0], timeout_s=3)
    restores.start_on_another_machine(deployment, 6)  # With its proof, nodes 1 and 6 would be a certain majority.
    restores.wait_for_missing_witnesses(deployment, 8)
    deployment.start_node(8)
    deployment.wait_until_clean()
    assert set(read_values(deployment, MANY_KEYS)) == {b"new"}


def test_etcd_is_repaired_without_a_destroyed_node(deployment):
    put_distinct_objects(deployment)
    lose_etcd(deployment, restores.save_etcd_and_backups(deployment), restores_snapshot=False)
    start_nodes(deployment, range(5))
    wait_for_repair(deployment)
    deployment.wait_for_node(5, up=False)
    deployment.run("declare-lost", "node:5", "--yes")
    deployment.wait_until_clean()
    assert {key: deployment.get_object(key) for key in OBJECTS} == OBJECTS


def test_monitors_without_backups_continue_beside_a_paused_node(deployment):
    put_distinct_objects(deployment)
    deployment.stop_processes(*MONITORS)
    deployment.processes["node-5"].send_signal(signal.SIGSTOP)
    restores.replace_backups(deployment, {})
    for rate in ("1GB", "2GB"):
        deployment.start_monitor(0)
        deployment.run("throttle", rate)
        deployment.stop_processes(MONITORS[0])
    deployment.start_monitor(0)
    deployment.processes["node-5"].send_signal(signal.SIGCONT)
    assert_cluster_is_intact(deployment)


def test_a_group_waits_for_two_of_its_original_stores(deployment):
    deployment.put_object("key", b"value")
    wiped_node, absent_node, _ = deployment.run_json("locate", "key")["voters"]
    lose_etcd(deployment, restores.save_etcd_and_backups(deployment))
    start_nodes(deployment, set(range(6)) - {wiped_node, absent_node})
    wait_for_repair(deployment)
    restores.wipe_store(deployment, wiped_node)
    deployment.start_node(wiped_node)
    deployment.wait_for_node(wiped_node, up=True, generation=2)
    assert_no_stale_read(deployment, b"value", timeout_s=3)
    deployment.start_node(absent_node)
    assert_value_is_served(deployment, b"value")


@pytest.mark.parametrize("has_new_node", [False, True])
def test_an_empty_etcd_begins_no_history_before_a_snapshot_replaces_it(deployment, has_new_node):
    put_distinct_objects(deployment)
    deployment.run("throttle", "500MB")
    save_snapshot(deployment)
    lose_etcd(deployment, backups={}, restores_snapshot=False)
    if has_new_node:
        restores.wipe_store(deployment, 5)
        deployment.start_node(5)
        wait_until(lambda: "registering" in deployment.read_log("node-5").splitlines()[-1], "node 5 starts")
    wait_until(lambda: restores.get_status(deployment), "the monitors load the empty etcd")
    assert deployment.run("rebuild-map", "--yes", "--timeout-s", 2, check=False).returncode != OK
    assert deployment.run_json("status")["epoch"] == 0
    deployment.replace_etcd(restores_snapshot=True)
    start_nodes(deployment, range(5 if has_new_node else 6))
    deployment.wait_until_clean()
    assert deployment.run_json("status")["recovery_bytes_per_s"] == 500_000_000
    assert {key: deployment.get_object(key) for key in OBJECTS} == OBJECTS


def test_a_damaged_epoch_in_etcd_is_repaired(deployment):
    put_distinct_objects(deployment)
    epoch = deployment.run_json("throttle", "50MB")["epoch"]
    deployment.stop_processes(*MONITORS)
    cluster_id = deployment.run_etcdctl("get /kaskade/ --prefix --keys-only").stdout.decode().split("/")[2]
    deployment.run_etcdctl(f"put /kaskade/{cluster_id}/epochs/{epoch:020} damaged")
    deployment.start_monitors()
    wait_for_repair(deployment)
    restores.restart_monitors(deployment)
    assert_cluster_is_intact(deployment)


def test_new_nodes_join_after_etcd_is_emptied(deployment):
    deployment.put_object("key", b"value")
    deployment.stop_processes("etcd", signal_number=signal.SIGKILL)
    shutil.rmtree(deployment.directory / "etcd/data")
    for node in (6, 7):
        deployment.start_node(node, rack="r3")
    wait_until(lambda: all("registering" in deployment.read_log(f"node-{node}") for node in (6, 7)), "start")
    deployment.start_etcd()
    wait_for_repair(deployment)
    wait_until(lambda: deployment.run_json("status")["up_node_count"] == 8, "the new nodes are up")
    assert_value_is_served(deployment, b"value")


@pytest.mark.parametrize("loses_backups", [False, True])
def test_removed_nodes_join_after_a_repair(loses_backups):
    with Deployment() as deployment:
        start_three_nodes(deployment)
        deployment.put_object("key", b"value")
        restores.add_and_remove_nodes(deployment, (3, 4, 5))
        restores.restart_monitors(deployment)
        deployment.run("throttle", "1GB", "--timeout-s", 60)  # Commits a skip.
        deployment.wait_until_clean()
        restores.replace_etcd_and_wait(deployment, loses_backups)
        start_nodes(deployment, (3, 4, 5))
        wait_until(lambda: deployment.run_json("status")["up_node_count"] == 6, "the removed nodes join", 30)
        assert deployment.run_json("status")["map_store"] == "ok"
        assert_value_is_served(deployment, b"value")


@pytest.mark.parametrize("changes_leader", [False, True])
def test_repair_keeps_a_write_beside_two_former_voters(changes_leader):
    with Deployment() as deployment:
        restores.start_and_replace_two_voters(deployment, changes_leader)
        deployment.restart_node(deployment.run_json("locate", "key")["primary"])
        deployment.put_object("key", b"new")
        lose_etcd(deployment, backups={})
        start_nodes(deployment, (0, 1, 2, 4, 5))
        assert_value_is_served(deployment)


@pytest.mark.parametrize("is_etcd_empty", [False, True], ids=["stopped_etcd", "empty_etcd"])
def test_a_client_opens_through_a_monitor_that_has_only_its_backup(deployment, is_etcd_empty):
    deployment.put_object("key", b"value")
    deployment.stop_processes(*MONITORS)
    if is_etcd_empty:
        deployment.replace_etcd(restores_snapshot=False)
    else:
        deployment.stop_processes("etcd")
    deployment.start_monitor(0)
    assert_value_is_served(deployment, b"value")


@pytest.mark.parametrize("is_etcd_empty", [False, True], ids=["stopped_etcd", "empty_etcd"])
def test_a_primary_uses_a_resumed_voter_after_a_loss_of_etcd(deployment, is_etcd_empty):
    deployment.put_object("key", b"first")
    row = deployment.run_json("locate", "key")
    paused_node, follower = set(row["voters"]) - {row["primary"]}
    deployment.processes[f"node-{paused_node}"].send_signal(signal.SIGSTOP)
    deployment.wait_for_node(paused_node, up=False)
    if is_etcd_empty:
        deployment.replace_etcd(restores_snapshot=False)
    else:
        deployment.stop_processes("etcd", signal_number=signal.SIGKILL)
    deployment.processes[f"node-{paused_node}"].send_signal(signal.SIGCONT)
    kill_nodes(deployment, follower)
    result = deployment.run("put", "key", "-", stdin=b"second", check=False)
    assert_promise(result.returncode == OK, result)


def test_a_restart_of_etcd_voids_no_proof():
    with Deployment() as deployment:
        start_three_nodes(deployment)
        restores.wait_until_monitors_are_named(deployment)
        kill_nodes(deployment, 1)
        deployment.put_object("key", b"old")
        deployment.stop_processes("node-0", "etcd", signal_number=signal.SIGKILL)
        deployment.start_etcd()
        deployment.start_node(0)
        deployment.put_object("key", b"new")


def test_failover_works_after_a_restart_of_etcd_beside_an_absent_monitor():
    with Deployment() as deployment:
        start_three_nodes(deployment)
        deployment.put_object("key", b"old")
        deployment.wait_until_clean()
        primary = deployment.run_json("locate", "key")["primary"]
        deployment.stop_processes("etcd", MONITORS[0], NODES[primary], signal_number=signal.SIGKILL)
        deployment.start_etcd()
        wait_until(lambda: deployment.run_json("locate", "key")["primary"] != primary, "a new term")
        deployment.put_object("key", b"new")


@pytest.mark.parametrize("misses_boot", [False, True])
def test_a_lost_backup_voids_no_proof_of_a_planned_stop(misses_boot):
    with Deployment() as deployment:
        start_three_nodes(deployment)
        deployment.put_object("key", b"value")
        deployment.stop_processes("node-0", MONITORS[2])
        deployment.wait_for_node(0, up=False)
        backup_path = deployment.directory / f"{MONITORS[2]}.map"
        backup_path.unlink()
        deployment.start_monitor(2)
        wait_until(lambda: backup_path.exists() and b"127." in backup_path.read_bytes(), "the new backup")
        if misses_boot:
            deployment.stop_processes(MONITORS[2])
        deployment.start_node(0)
        deployment.wait_until_clean()
        deployment.stop_processes(*(name for name in MONITORS if name in deployment.processes))
        stop_nodes(deployment, 0, 1, 2)
        deployment.start_monitors()
        start_nodes(deployment, (0, 2))
        assert_value_is_served(deployment, b"value")
