"""Loses etcd, or restores an old snapshot of it."""

import os
import shutil
import signal
import time

import pytest

from cluster.deployment import MONITORS, NODES
from cluster.harness import wait_until

EPOCH_GAP = 1 << 20
KEYS = [f"clip-{index}" for index in range(40)]


@pytest.mark.parametrize("restores_snapshot", [False, True], ids=["empty_etcd", "old_snapshot"])
@pytest.mark.parametrize("loses_monitors", [False, True], ids=["monitors_survive", "monitors_are_lost"])
def test_rebuild_the_map_while_the_nodes_serve(deployment, restores_snapshot, loses_monitors):
    with deployment.run_verified_load():
        epoch = deployment.drain_after_a_snapshot()
        if loses_monitors:
            deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
        deployment.replace_etcd(restores_snapshot)
        for index in range(3 if loses_monitors else 0):
            (deployment.directory / f"monitor-{index}.map").unlink()
            deployment.start_monitor(index)
        deployment.wait_until_store_is_behind()
        assert deployment.run("maintenance", "on", "--timeout-s", 0.5, check=False).returncode != 0

        assert deployment.run_json("rebuild-map")["epoch"] >= epoch + EPOCH_GAP
        deployment.wait_until_clean()
        for group in range(24):
            row = deployment.run_json("explain", group)
            assert row["term"] >= epoch + EPOCH_GAP and 0 not in row["voters"]
        deployment.restart_node(1)
        assert {node["generation"] for node in deployment.run_json("status")["nodes"]} == {1}


@pytest.mark.parametrize("restores_snapshot", [False, True], ids=["empty_etcd", "old_snapshot"])
def test_rebuild_the_map_from_the_backups_after_a_full_stop(deployment, restores_snapshot):
    deployment.drain_after_a_snapshot()
    objects = {f"clip-{index}": os.urandom(1000) for index in range(30)}
    for key, data in objects.items():
        deployment.put_object(key, data)
    deployment.stop_processes(*NODES)
    deployment.stop_processes(*MONITORS)
    deployment.replace_etcd(restores_snapshot)
    deployment.start_servers()
    deployment.wait_until_store_is_behind()
    deployment.run("rebuild-map")
    deployment.wait_until_clean()
    assert {key: deployment.get_object(key) for key in objects} == objects


def put_objects(deployment, prefix):
    for key in KEYS:
        deployment.put_object(key, f"{prefix} {key}".encode())


def assert_objects(deployment, prefix):
    assert [deployment.get_object(key).decode() for key in KEYS] == [f"{prefix} {key}" for key in KEYS]


def lose_etcd(deployment, backups, restores_snapshot=True):
    """Kills every process and starts the monitors, with only the backup files in `backups`."""
    deployment.stop_processes(*(set(deployment.processes) - {"etcd"}), signal_number=signal.SIGKILL)
    deployment.replace_etcd(restores_snapshot)
    for path in deployment.directory.glob("monitor-*.map"):
        path.write_bytes(backups[path]) if path in backups else path.unlink()
    deployment.start_monitors()


def save_etcd_and_backups(deployment):
    deployment.stop_processes(*MONITORS)
    backups = {path: path.read_bytes() for path in deployment.directory.glob("monitor-*.map")}
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    deployment.start_monitors()
    return backups


def wait_for_refusal(deployment, message, *arguments):
    def is_refused():
        result = deployment.run("rebuild-map", "--timeout-s", 1, *arguments, check=False)
        assert result.returncode != 0
        return message in result.stderr.decode()

    wait_until(is_refused, f"rebuild-map is refused with {message!r}")


def move_all_groups_after_a_backup(deployment):
    """Moves the groups to nodes 1, 6 and 8, and writes there. Returns backups that know neither 6 nor 8."""
    put_objects(deployment, "old")
    backups = save_etcd_and_backups(deployment)
    deployment.run("maintenance", "on")
    for node in (6, 8):
        deployment.start_node(node)
    wait_until(lambda: deployment.run("add", "node:6", "node:8", check=False).returncode == 0, "2 nodes join")
    deployment.run("drain", *(f"node:{node}" for node in (0, 2, 3, 4, 5)))
    deployment.run("maintenance", "off")
    deployment.wait_until_clean()
    put_objects(deployment, "new")
    return backups


@pytest.mark.parametrize("source", ["old_backups", "old_snapshot"])
def test_rebuild_waits_for_nodes_that_only_the_stores_know(deployment, source):
    backups = move_all_groups_after_a_backup(deployment)
    lose_etcd(deployment, backups if source == "old_backups" else {}, restores_snapshot=source == "old_snapshot")
    for node in range(6):
        deployment.start_node(node)
    wait_for_refusal(deployment, "2 nodes have not reported, among them 6, 8", "--yes")
    deployment.start_node(6)
    wait_for_refusal(deployment, "1 nodes have not reported, among them 8", "--yes")
    deployment.start_node(8)
    deployment.run("rebuild-map")
    deployment.wait_until_clean()
    assert_objects(deployment, "new")


def test_rebuild_gives_up_only_named_nodes_after_a_confirmation(deployment):
    backups = move_all_groups_after_a_backup(deployment)
    lose_etcd(deployment, backups)
    shutil.rmtree(deployment.directory / "data-1")
    for node in range(6):
        deployment.start_node(node)
    deployment.start_node(6)
    wait_for_refusal(deployment, "1 nodes have an empty or damaged store, among them 1", "node:8", "--yes")
    wait_for_refusal(deployment, "node 6 is declared destroyed, but", "node:1", "node:6", "node:8", "--yes")
    loss = deployment.run_json("rebuild-map", "node:1", "node:8", "--dry-run")
    assert loss == {"nodes": [1, 8], "groups": list(range(24))}
    result = deployment.run("rebuild-map", "node:1", "node:8", stdin=b"yes\n", check=False)
    assert b"24 groups may lose acknowledged writes" in result.stderr and b"not confirmed" in result.stderr
    assert deployment.run_json("status")["map_store"] == "behind"
    deployment.run("rebuild-map", "node:1", "node:8", stdin=b"lose data\n")
    deployment.wait_until_clean()
    assert_objects(deployment, "new")  # Node 6 held them all.


def test_a_declaration_is_refused_until_nodes_have_had_3_seconds_to_report(deployment):
    put_objects(deployment, "old")
    backups = save_etcd_and_backups(deployment)
    start_time = time.monotonic()
    lose_etcd(deployment, backups, restores_snapshot=False)
    for node in range(5):
        deployment.start_node(node)
    refusals = []
    while (result := deployment.run("rebuild-map", "node:5", "--yes", "--timeout-s", 0.3, check=False)).returncode:
        refusals.append(result.stderr)
        assert len(refusals) < 400, refusals[-1]
    assert time.monotonic() - start_time >= 3
    assert any(b"waiting for more nodes to report" in refusal for refusal in refusals)
    deployment.wait_until_clean()
    assert_objects(deployment, "old")


def test_a_snapshot_is_noticed_without_backups_running_nodes_or_a_new_term(deployment):
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    terms = [deployment.run_json("explain", group)["term"] for group in range(24)]
    epoch = deployment.run_json("throttle", "50MB")["epoch"]
    time.sleep(3)  # The nodes sync an epoch that changes none of their groups after a second.
    assert terms == [deployment.run_json("explain", group)["term"] for group in range(24)]
    lose_etcd(deployment, backups={})
    wait_until(lambda: deployment.run_json("status")["map_store"] == "unverified", "the monitors wait for nodes")
    for node in range(6):
        deployment.start_node(node)
    deployment.wait_until_store_is_behind()
    assert deployment.run_json("rebuild-map")["epoch"] >= epoch + EPOCH_GAP
    deployment.wait_until_clean()


def test_monitors_without_backups_wait_for_a_paused_node_also_after_another_restart(deployment):
    deployment.stop_processes(*MONITORS)
    deployment.processes["node-5"].send_signal(signal.SIGSTOP)
    for path in deployment.directory.glob("monitor-*.map"):
        path.unlink()
    for _ in range(2):
        deployment.start_monitor(0)
        wait_until(lambda: deployment.run_json("status").get("silent_nodes") == [5], "only node 5 is silent")
        time.sleep(2)  # A monitor with a backup stops waiting after a second.
        assert deployment.run_json("status")["map_store"] == "unverified"
        deployment.stop_processes("monitor-0")
    deployment.start_monitor(0)
    deployment.processes["node-5"].send_signal(signal.SIGCONT)
    wait_until(lambda: deployment.run_json("status")["map_store"] == "ok", "node 5 confirms the map")


def test_a_late_node_reveals_a_snapshot_that_no_other_machine_could_notice(deployment):
    """etcd, the backups and the disks of all nodes but one go back together."""
    put_objects(deployment, "old")
    deployment.stop_processes(*NODES)
    backups = save_etcd_and_backups(deployment)
    for node in range(6):
        shutil.copytree(deployment.directory / f"data-{node}", deployment.directory / f"copy-{node}")
        deployment.start_node(node)
    lost_epoch = deployment.run_json("wait-clean")["epoch"]
    put_objects(deployment, "lost")
    lose_etcd(deployment, backups)
    for node in range(5):
        shutil.rmtree(deployment.directory / f"data-{node}")
        (deployment.directory / f"copy-{node}").rename(deployment.directory / f"data-{node}")
        deployment.start_node(node)
    put_objects(deployment, "new")
    assert abs(deployment.run_json("status")["epoch"] - lost_epoch) > 100

    deployment.start_node(5)
    deployment.wait_until_store_is_behind()
    wait_for_refusal(deployment, "restart all nodes")
    deployment.stop_processes(*NODES)
    for node in range(6):
        deployment.start_node(node)
    wait_for_refusal(deployment, "12 groups may lose acknowledged writes")
    deployment.run("rebuild-map", "--yes")
    deployment.wait_until_clean()
    assert {deployment.get_object(key).split()[0] for key in KEYS} <= {b"new", b"lost"}


def test_a_group_is_held_until_two_of_its_original_stores_have_reported(deployment):
    deployment.put_object("key", b"value")
    row = deployment.run_json("locate", "key")
    wiped_node, absent_node, _ = row["voters"]
    backups = save_etcd_and_backups(deployment)
    lose_etcd(deployment, backups)
    for node in set(range(6)) - {wiped_node, absent_node}:
        deployment.start_node(node)

    def get_unreported_nodes():
        return set(deployment.run_json("status")["unreported_nodes"])

    wait_until(lambda: get_unreported_nodes() == {wiped_node, absent_node}, "the group is held")
    wait_for_refusal(deployment, "may have other voters")
    shutil.rmtree(deployment.directory / f"data-{wiped_node}")
    deployment.start_node(wiped_node)
    wait_until(lambda: wiped_node not in get_unreported_nodes(), "the empty store boots")
    assert get_unreported_nodes() == {absent_node}
    assert deployment.run_json("locate", "key")["term"] == row["term"]
    deployment.start_node(absent_node)
    wait_until(lambda: not get_unreported_nodes(), "the hold ends")
    assert deployment.get_object("key") == b"value"
