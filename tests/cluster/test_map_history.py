"""etcd is replaced beneath running monitors, or the map has two histories."""

import shutil
import signal

import pytest

from cluster.deployment import INITIAL_NODES, MONITORS, NODES, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise

OBJECTS = {f"key-{index}": f"value {index}".encode() for index in range(40)}


def put_objects(deployment):
    for key, data in OBJECTS.items():
        deployment.put_object(key, data)


def assert_objects_are_intact(deployment):
    objects = {key: deployment.run("get", key, "-", check=False).stdout for key in OBJECTS}
    assert_promise(objects == OBJECTS, objects)


def start_nodes(deployment, nodes=INITIAL_NODES):
    for node in nodes:
        deployment.start_node(node)


def destroy_monitor_machines(deployment):
    """Saves a snapshot, cuts the power, and starts monitors without backups on an empty etcd."""
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    deployment.stop_processes(*MONITORS, *NODES, signal_number=signal.SIGKILL)
    deployment.replace_etcd(restores_snapshot=False)
    for path in deployment.directory.glob("monitor-*.map"):
        path.unlink()
    deployment.start_monitors()
    wait_until(lambda: deployment.run("status", check=False).returncode == 0, "the monitors load the empty etcd")


def test_a_snapshot_is_not_merged_with_the_epochs_of_an_empty_etcd(deployment):
    put_objects(deployment)
    deployment.run("throttle", "500MB")
    destroy_monitor_machines(deployment)
    shutil.rmtree(deployment.directory / "data-5")
    deployment.start_node(5)
    wait_until(lambda: deployment.get_nodes(), "node 5 registers in the empty etcd")
    wait_until(lambda: deployment.read_log("node-5").count("marked up") == 2, "node 5 has that map")
    deployment.replace_etcd(restores_snapshot=True)

    def is_store_behind():
        status = deployment.run_json("status")
        assert_promise(status["recovery_bytes_per_s"] == 0, "the monitors continue from a merged map")
        return status["map_store"] == "behind"

    wait_until(is_store_behind, "the monitors read the snapshot")
    deployment.stop_processes("node-5")
    start_nodes(deployment)
    deployment.run("rebuild-map", "--timeout-s", 60)
    deployment.wait_until_clean()
    assert_objects_are_intact(deployment)


def test_monitors_that_started_on_an_empty_etcd_wait_for_every_node_after_a_restore(deployment):
    put_objects(deployment)
    incarnations = {node["incarnation"] for node in deployment.get_nodes().values()}
    destroy_monitor_machines(deployment)
    result = deployment.run("rebuild-map", "--timeout-s", 1, check=False)
    deployment.replace_etcd(restores_snapshot=True)
    wait_until(lambda: deployment.run_json("status")["group_count"] > 0, "the monitors read the snapshot")
    start_nodes(deployment, range(5))

    def is_only_last_node_awaited():
        status = deployment.run_json("status")
        is_node_registered = {node["incarnation"] for node in status["nodes"]} != incarnations
        assert_promise(not is_node_registered, "the monitors trust the snapshot")
        return status.get("silent_nodes") == [5]

    wait_until(is_only_last_node_awaited, "5 nodes report")
    assert_promise(result.returncode != 0, "rebuild-map has succeeded on the empty etcd")
    deployment.start_node(5)
    deployment.wait_until_clean()
    assert_objects_are_intact(deployment)


def test_rebuild_map_stores_the_map_at_once_after_etcd_is_emptied(deployment):
    deployment.replace_etcd(restores_snapshot=False)
    epoch = deployment.run_json("rebuild-map")["epoch"]
    keys = deployment.run_etcdctl("get /kaskade/ --prefix --keys-only").stdout.decode()
    assert_promise(f"/epochs/{epoch:020}" in keys, keys)


def start_monitor_with_abandoned_history(deployment):
    """All machines but that of monitor 2 are restored. The abandoned history has the higher epochs."""
    deployment.stop_processes(*NODES)
    for node in INITIAL_NODES:
        shutil.copytree(deployment.directory / f"data-{node}", deployment.directory / f"copy-{node}")
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    first_epoch = deployment.run_json("status")["epoch"]
    start_nodes(deployment)
    deployment.wait_until_clean()
    rate = 10**9
    # No single skip is as long as 2^54.
    while deployment.run_json("throttle", rate := rate + 1, "--timeout-s", 60)["epoch"] < first_epoch + 2**54 + 2**42:
        deployment.stop_processes(*MONITORS)
        deployment.start_monitors()
    deployment.replace_etcd(restores_snapshot=False)
    abandoned_epoch = deployment.run_json("rebuild-map")["epoch"]
    backup_path = deployment.directory / "monitor-2.map"
    encoded_epoch = bytes(abandoned_epoch >> shift & 0x7F | 0x80 for shift in range(0, 49, 7))  # Most of its varint.
    wait_until(lambda: encoded_epoch in backup_path.read_bytes(), "monitor 2 saves the rebuilt map")
    deployment.stop_processes(*MONITORS)
    deployment.stop_processes(*NODES, signal_number=signal.SIGKILL)

    deployment.replace_etcd(restores_snapshot=True)
    for node in INITIAL_NODES:
        shutil.rmtree(deployment.directory / f"data-{node}")
        (deployment.directory / f"copy-{node}").rename(deployment.directory / f"data-{node}")
    for index in (0, 1):
        (deployment.directory / f"monitor-{index}.map").unlink()
        deployment.start_monitor(index)
    start_nodes(deployment)
    deployment.wait_until_clean()
    put_objects(deployment)
    deployment.start_monitor(2)
    deployment.wait_until_store_is_behind()
    return abandoned_epoch


def test_the_backup_of_an_abandoned_history_is_named_and_not_continued(deployment):
    abandoned_epoch = start_monitor_with_abandoned_history(deployment)
    result = deployment.run("rebuild-map", check=False)
    assert_promise(result.returncode != 0 and b"not confirmed" in result.stderr, result)
    loss = deployment.run_json("rebuild-map", "--dry-run")
    assert [abandoned["source"] for abandoned in loss["abandoned_maps"]] == ["the backup of monitor 2"]
    assert loss["continued_epoch"] < abandoned_epoch
    assert f"epoch {loss['abandoned_maps'][0]['epoch']}, from the backup of monitor 2".encode() in result.stderr
    deployment.run("rebuild-map", "--yes")
    deployment.wait_until_clean()
    assert_objects_are_intact(deployment)
    assert {node["generation"] for node in deployment.get_nodes().values()} == {1}


def test_a_damaged_epoch_in_etcd_is_reported_and_rebuilt(deployment):
    put_objects(deployment)
    epoch = deployment.run_json("throttle", "50MB")["epoch"]
    deployment.stop_processes(*MONITORS)
    cluster_id = deployment.run_etcdctl("get /kaskade/ --prefix --keys-only").stdout.decode().split("/")[2]
    deployment.run_etcdctl(f"put /kaskade/{cluster_id}/epochs/{epoch:020} damaged")
    deployment.start_monitors()
    result = deployment.run("rebuild-map", check=False)
    assert_promise(result.returncode == 0, result)
    deployment.stop_processes(*MONITORS)
    deployment.start_monitors()
    deployment.wait_until_clean()
    assert_objects_are_intact(deployment)


def test_rebuild_from_a_single_surviving_store():
    with Deployment() as deployment:
        deployment.create(group_count=4, node_count=3)
        deployment.start_etcd()
        deployment.start_monitors()
        start_nodes(deployment, range(3))
        deployment.wait_until_clean()
        put_objects(deployment)
        deployment.wait_until_clean()
        deployment.stop_processes(*NODES[:3])
        deployment.replace_etcd(restores_snapshot=False)
        deployment.wait_until_store_is_behind()
        for node in (1, 2):
            shutil.rmtree(deployment.directory / f"data-{node}")
        start_nodes(deployment, range(3))
        result = deployment.run("rebuild-map", "node:1", "node:2", "--yes", check=False)
        assert_promise(result.returncode == 0, result)
        assert b"4 groups may lose acknowledged writes" in result.stderr
        deployment.wait_until_clean()
        assert_objects_are_intact(deployment)


@pytest.mark.parametrize("is_etcd_empty", [False, True], ids=["no_quorum", "empty_etcd"])
def test_a_client_opens_through_a_monitor_that_has_only_its_backup(deployment, is_etcd_empty):
    deployment.put_object("key", b"value")
    deployment.stop_processes(*MONITORS)
    if is_etcd_empty:
        deployment.replace_etcd(restores_snapshot=False)
    else:
        deployment.stop_processes("etcd")
    deployment.start_monitor(0)
    result = deployment.run("get", "key", "-", check=False)
    assert_promise(result.stdout == b"value", result)


def test_a_primary_uses_a_resumed_voter_while_etcd_is_empty(deployment):
    deployment.put_object("key", b"first")
    row = deployment.run_json("locate", "key")
    paused_node = next(node for node in row["voters"] if node != row["primary"])
    deployment.processes[f"node-{paused_node}"].send_signal(signal.SIGSTOP)
    deployment.wait_for_node(paused_node, up=False)
    deployment.replace_etcd(restores_snapshot=False)
    deployment.wait_until_store_is_behind()
    deployment.processes[f"node-{paused_node}"].send_signal(signal.SIGCONT)
    follower = min(set(row["voters"]) - {paused_node, deployment.run_json("locate", "key")["primary"]})
    deployment.stop_processes(f"node-{follower}", signal_number=signal.SIGKILL)
    result = deployment.run("put", "key", "-", stdin=b"second", check=False)
    assert_promise(result.returncode == 0, result)
