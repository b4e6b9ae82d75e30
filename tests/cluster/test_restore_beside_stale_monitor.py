"""P1, P2, P57, P58: a monitor that was cut off does not vouch for a restored etcd to monitors without a backup."""

import contextlib
import shutil
import signal
import time

import pytest

from cluster.deployment import MONITORS
from cluster.harness import fetch_metrics, wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.test_partial_partitions import PartitionedDeployment, cut_links


def restore_to_the_epoch_of_the_cut(deployment, network, other_monitors="replaced", has_old_value=True):
    """Only node 1, which is down, and a destroyed machine of node 0 have the value "new".

    Starts no node. Returns the epoch of the snapshot.
    """
    deployment.start_with_isolable_monitor(network)
    if has_old_value:
        deployment.put_object("key", b"old")
    deployment.wait_until_clean()
    deployment.stop_processes("node-0", "node-2", signal_number=signal.SIGKILL)
    shutil.copytree(deployment.directory / "data-0", deployment.directory / "copy-0")
    time.sleep(4)  # The epochs of these failures precede the snapshot.
    snapshot_epoch = deployment.run_json("status")["epoch"]
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    for name in MONITORS:
        shutil.copy(deployment.directory / f"{name}.map", deployment.directory / f"{name}.saved")
    cut_links(network)
    deployment.start_node(0, "--proof-file", deployment.directory / "proof")

    def release_and_put():
        deployment.run("trust-disks", "--yes", check=False)  # Node 0 has no proof on that machine.
        return deployment.run("put", "key", "-", "--timeout-s", 2, stdin=b"new", check=False).returncode == 0

    wait_until(release_and_put, "nodes 0 and 1 take a write")
    lost_monitors = MONITORS[:2]
    deployment.stop_processes(*lost_monitors, "node-0", "node-1", signal_number=signal.SIGKILL)
    shutil.rmtree(deployment.directory / "data-0")
    (deployment.directory / "copy-0").rename(deployment.directory / "data-0")
    deployment.replace_etcd(restores_snapshot=True)
    network.load_firewall_rules("flush chain inet fault input\n")
    if other_monitors == "down":
        return snapshot_epoch
    for index, name in enumerate(lost_monitors):
        (deployment.directory / f"{name}.map").unlink()
        if other_monitors == "restored":
            (deployment.directory / f"{name}.saved").rename(deployment.directory / f"{name}.map")
        deployment.start_monitor(index)
    wait_until(lambda: all(deployment.read_log(name).count("loaded the map") == 2 for name in lost_monitors), "loads")
    time.sleep(4)  # Monitor 2 reconnects.
    return snapshot_epoch


def has_detected_the_restore(deployment):
    """A message that the cut has delayed may reveal the lost epochs to monitor 2, which need not lead."""
    with contextlib.suppress(OSError):
        return 'kaskade_monitor_map_store{state="behind"} 1' in fetch_metrics(f"{deployment.host}:9052")
    return False


def boot_the_older_copies(deployment, snapshot_epoch):
    for node in (0, 2):
        deployment.start_node(node)

    def have_booted():
        status = deployment.run_json("status")
        is_behind = status["map_store"] == "behind" or has_detected_the_restore(deployment)  # No node boots then.
        return is_behind or all(status["nodes"][node]["incarnation"] > snapshot_epoch for node in (0, 2))

    wait_until(have_booted, "nodes 0 and 2 boot")


def assert_get_returns_no_replaced_value(deployment, snapshot_epoch):
    boot_the_older_copies(deployment, snapshot_epoch)
    value = deployment.run("get", "key", "-", "--timeout-s", 8, check=False).stdout
    assert_promise(value != b"old", value)


@pytest.mark.parametrize(
    "other_monitors, restarts_monitor", [("replaced", False), ("replaced", True), ("down", False), ("down", True)]
)
def test_a_get_after_the_restore_returns_no_replaced_value(network, other_monitors, restarts_monitor):
    with PartitionedDeployment() as deployment:
        snapshot_epoch = restore_to_the_epoch_of_the_cut(deployment, network, other_monitors)
        if restarts_monitor:
            deployment.stop_processes(MONITORS[2])
            deployment.start_monitor(2)
        assert_get_returns_no_replaced_value(deployment, snapshot_epoch)


def assert_rebuild_keeps_the_write_of_the_holder(deployment):
    deployment.start_node(1)
    deployment.wait_until_store_is_behind()
    deployment.stop_processes("node-0", "node-1", "node-2")
    for node in range(3):
        deployment.start_node(node)
    assert deployment.run_json("rebuild-map", "--dry-run", "--timeout-s", 60)["groups"] == [0]
    deployment.run("rebuild-map", "--yes", "--timeout-s", 60)
    result = deployment.run("get", "key", "-", check=False)
    assert_promise(result.stdout == b"new", result)


def restore_and_boot_the_older_copies(deployment, network, has_old_value=True):
    snapshot_epoch = restore_to_the_epoch_of_the_cut(deployment, network, has_old_value=has_old_value)
    deployment.stop_processes(MONITORS[2])
    deployment.start_monitor(2)
    boot_the_older_copies(deployment, snapshot_epoch)


@pytest.mark.parametrize("has_old_value", [True, False])
def test_a_rebuild_after_the_return_of_the_holder_keeps_its_write(network, has_old_value):
    with PartitionedDeployment() as deployment:
        restore_and_boot_the_older_copies(deployment, network, has_old_value)
        assert_rebuild_keeps_the_write_of_the_holder(deployment)


def test_a_rebuild_after_a_failed_delete_keeps_the_write_of_the_holder(network):
    with PartitionedDeployment() as deployment:
        restore_and_boot_the_older_copies(deployment, network)
        deployment.run("trust-disks", "--yes", check=False)
        deployment.run("rm", "absent-key", "--timeout-s", 5, check=False)
        assert_rebuild_keeps_the_write_of_the_holder(deployment)


@mark_known_issue("a monitor takes a restored backup for its latest", is_certain=False)
def test_a_get_after_a_restore_with_the_backups_returns_no_replaced_value(network):
    with PartitionedDeployment() as deployment:
        snapshot_epoch = restore_to_the_epoch_of_the_cut(deployment, network, "restored")
        assert_get_returns_no_replaced_value(deployment, snapshot_epoch)


def test_a_restart_of_etcd_voids_no_proof_if_all_monitors_run(network):
    with PartitionedDeployment() as deployment:
        deployment.start_with_isolable_monitor(network)
        time.sleep(3)  # Each monitor hears each node.
        deployment.stop_processes("node-1", signal_number=signal.SIGKILL)
        deployment.put_object("key", b"old")
        deployment.stop_processes("node-0", "etcd", signal_number=signal.SIGKILL)
        deployment.start_etcd()
        deployment.start_node(0)
        deployment.put_object("key", b"new")


def test_a_rebuild_after_the_restore_lists_the_group(network):
    with PartitionedDeployment() as deployment:
        restore_to_the_epoch_of_the_cut(deployment, network)
        deployment.replace_etcd(restores_snapshot=False)
        deployment.wait_until_store_is_behind()
        for node in (0, 2):
            deployment.start_node(node)
        loss = deployment.run_json("rebuild-map", "node:1", "--dry-run")
        if not loss["groups"]:
            deployment.run("rebuild-map", "node:1", "--yes")
            value = deployment.get_object("key")
            assert_promise(value == b"new", (loss, value))
