"""A disk goes back, while etcd and the monitors, which hold its boot count and durable sequence, are lost."""

import os
import shutil
import signal

import pytest

from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.test_partial_partitions import PartitionedDeployment, cut_links


def start_one_group(deployment):
    deployment.create(group_count=1, node_count=3)
    deployment.start_etcd()
    deployment.start_monitors()
    for node in range(3):
        deployment.start_node(node)
    deployment.wait_until_clean()


def assert_loss_of_node_1_lists_the_group(deployment):
    deployment.start_monitors()
    for node in (0, 2):
        deployment.start_node(node)
    loss = deployment.run_json("rebuild-map", "node:1", "--dry-run", "--timeout-s", 100)
    assert_promise(loss["groups"] == [0], loss)


def copy_running_store(deployment, node, output_directory):
    process = deployment.processes[f"node-{node}"]
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    shutil.copytree(deployment.directory / f"data-{node}", output_directory)
    process.send_signal(signal.SIGCONT)


def test_rebuild_lists_a_group_that_a_rollback_within_one_boot_endangers():
    """Nodes 0 and 1 hold the only copies of a write. Node 0 is rolled back, and node 1 is destroyed."""
    with Deployment() as deployment:
        start_one_group(deployment)
        deployment.put_object("key", b"old")
        copy_running_store(deployment, 0, deployment.directory / "copy-0")
        deployment.wait_until_clean()
        deployment.stop_processes("node-2")
        deployment.put_object("key", b"new")
        backup_paths = [deployment.directory / f"{name}.map" for name in MONITORS]
        addresses = [f"{deployment.host}:{9100 + node}".encode() for node in range(3)]
        wait_until(
            lambda: all(path.exists() and all(map(path.read_bytes().count, addresses)) for path in backup_paths),
            "each backup lists the nodes",
        )
        deployment.stop_processes(*MONITORS)
        deployment.stop_processes("node-0", "node-1", signal_number=signal.SIGKILL)

        for node in (0, 1):
            shutil.rmtree(deployment.directory / f"data-{node}")
        (deployment.directory / "copy-0").rename(deployment.directory / "data-0")
        deployment.replace_etcd(restores_snapshot=False)
        assert_loss_of_node_1_lists_the_group(deployment)


def write_and_roll_back_node_0(deployment, changes_machine=False, follower_signal=signal.SIGKILL):
    """Leaves "new" only on node 1, which still runs. etcd and node 0 return to a stop before that write.

    That stop is graceful, unless the node `changes_machine`. The former machine then keeps its proof file."""
    signal_number = signal.SIGKILL if changes_machine else signal.SIGTERM
    deployment.put_object("key", b"old")
    deployment.wait_until_clean()
    deployment.stop_processes("node-0", signal_number=signal_number)
    shutil.copytree(deployment.directory / "data-0", deployment.directory / "copy-0")
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    deployment.start_node(0, *(("--proof-file", deployment.directory / "proof") if changes_machine else ()))
    deployment.wait_until_clean()
    deployment.restart_node(2)  # Its boot stores a lost epoch at once. A running node takes up to a second.
    deployment.stop_processes("node-2", signal_number=follower_signal)  # After SIGKILL it keeps its proof file.
    deployment.put_object("key", b"new")
    deployment.stop_processes(*MONITORS)
    deployment.stop_processes("node-0", signal_number=signal_number)
    shutil.rmtree(deployment.directory / "data-0")
    (deployment.directory / "copy-0").rename(deployment.directory / "data-0")
    for path in deployment.directory.glob("monitor-*.map"):
        path.unlink()
    deployment.replace_etcd(restores_snapshot=True)


def start_with_marked_links_of_node_1(network, deployment):
    links = [("node-1", "node-0"), ("node-1", "node-2")]
    deployment.start_with_marked_links(network, links, group_count=1, node_count=3)


def assert_write_outlives_a_rebuild(network, deployment, holder_signal):
    """The only holder of the write reports to the monitors, but fails before it reaches another node."""
    if holder_signal:
        deployment.stop_processes("node-1", signal_number=holder_signal)
        deployment.start_node(1)
    deployment.start_monitors()
    for node in (0, 2):
        deployment.start_node(node)
    # A node reports only after other nodes have checked its address, and talks to none until the rebuild.
    deployment.run("rebuild-map", "--dry-run", "--timeout-s", 60)
    cut_links(network)
    deployment.run("rebuild-map", "--yes", "--timeout-s", 60)
    deployment.stop_processes("node-1", signal_number=signal.SIGKILL)
    for node in range(3):
        deployment.wait_for_node(node, up=node != 1)
    result = deployment.run("get", "key", "-", "--timeout-s", 5, check=False)
    assert_promise(result.stdout != b"old", "the group has peered without the holder of the write")

    network.load_firewall_rules("flush chain inet fault input\n")
    deployment.start_node(1)
    deployment.wait_until_clean()
    assert_promise(deployment.get_object("key") == b"new", "the write is lost")
    assert deployment.get_node_status(2)["generation"] == 1


@pytest.mark.parametrize(
    "holder_signal, changes_machine",
    [(None, False), (signal.SIGTERM, False), (signal.SIGKILL, True)],
    ids=["map_of_a_node", "map_of_the_snapshot", "proof_file_of_a_former_machine"],
)
def test_a_disk_that_goes_back_with_etcd_and_the_backups_does_not_replace_a_write(
    network, holder_signal, changes_machine
):
    with PartitionedDeployment() as deployment:
        start_with_marked_links_of_node_1(network, deployment)
        write_and_roll_back_node_0(deployment, changes_machine)
        assert_write_outlives_a_rebuild(network, deployment, holder_signal)


def test_rebuild_lists_a_group_that_a_rollback_to_a_graceful_stop_endangers():
    with Deployment() as deployment:
        start_one_group(deployment)
        write_and_roll_back_node_0(deployment)
        deployment.stop_processes("node-1")
        assert_loss_of_node_1_lists_the_group(deployment)


def test_rebuild_lists_no_group_whose_other_disks_are_proven_intact():
    with Deployment() as deployment:
        start_one_group(deployment)
        deployment.put_object("key", b"value")
        deployment.wait_until_clean()
        deployment.replace_etcd(restores_snapshot=False)
        deployment.wait_until_store_is_behind()
        deployment.stop_processes("node-0", "node-1", "node-2", signal_number=signal.SIGKILL)
        for node in (0, 2):
            deployment.start_node(node)
        assert deployment.run_json("rebuild-map", "node:1", "--dry-run", "--timeout-s", 100)["groups"] == []


def test_rebuild_lists_a_group_that_a_return_to_a_former_machine_endangers():
    """Only node 1, which is destroyed, has seen that boot of node 0."""
    with Deployment() as deployment:
        start_one_group(deployment)
        deployment.put_object("key", b"old")
        deployment.wait_until_clean()
        deployment.stop_processes("node-0", "node-2", signal_number=signal.SIGKILL)
        shutil.copytree(deployment.directory / "data-0", deployment.directory / "copy-0")
        deployment.run_etcdctl("snapshot save etcd.snapshot")
        deployment.start_node(0, "--proof-file", deployment.directory / "proof")

        def release_and_put():
            deployment.run("trust-disks", "--yes", check=False)  # Node 0 has no proof on that machine.
            return deployment.run("put", "key", "-", "--timeout-s", 2, stdin=b"new", check=False).returncode == 0

        wait_until(release_and_put, "nodes 0 and 1 take a write")
        deployment.stop_processes(*MONITORS, "node-0", "node-1", signal_number=signal.SIGKILL)
        shutil.rmtree(deployment.directory / "data-0")
        (deployment.directory / "copy-0").rename(deployment.directory / "data-0")
        for path in deployment.directory.glob("monitor-*.map"):
            path.unlink()
        deployment.replace_etcd(restores_snapshot=True)
        assert_loss_of_node_1_lists_the_group(deployment)


@pytest.mark.parametrize("boots_on_empty_directory", [False, True])
def test_a_disk_from_before_a_rebuild_does_not_replace_a_write(boots_on_empty_directory):
    """Node 0 passes a rebuild on an older copy of its disk. The original then has the boot count of its successor."""
    with Deployment() as deployment:
        data, copy, original = (deployment.directory / name for name in ("data-0", "copy-0", "original-0"))
        start_one_group(deployment)
        deployment.stop_processes("node-0")
        shutil.copytree(data, copy)
        deployment.run_etcdctl("snapshot save etcd.snapshot")
        deployment.start_node(0)
        deployment.wait_until_clean()
        for _ in range(100):  # The original's sequence stays ahead of the copy's.
            deployment.put_object("key", b"old")
        deployment.wait_until_clean()
        deployment.stop_processes(*MONITORS)
        deployment.stop_processes("node-0", "node-1", "node-2")
        data.rename(original)
        copy.rename(data)
        for path in deployment.directory.glob("monitor-*.map"):
            path.unlink()
        deployment.replace_etcd(restores_snapshot=True)
        deployment.start_monitors()
        for node in range(3):
            deployment.start_node(node)
        deployment.run("rebuild-map", "--timeout-s", 60)  # It lists no group, so it needs no confirmation.
        deployment.wait_until_clean()

        deployment.stop_processes("node-2")
        deployment.put_object("key", b"new")
        deployment.stop_processes("node-0")
        deployment.stop_processes("node-1", signal_number=signal.SIGKILL)
        shutil.rmtree(data)
        if boots_on_empty_directory:  # The node starts before the original is mounted.
            deployment.start_node(0)
            deployment.wait_for_node(0, up=True, generation=2)
            deployment.stop_processes("node-0")
            shutil.rmtree(data)
        original.rename(data)
        for node in (0, 2):
            deployment.start_node(node)
        for node in range(3):
            deployment.wait_for_node(node, up=node != 1)
        first_value = deployment.run("get", "key", "-", "--timeout-s", 5, check=False).stdout
        deployment.start_node(1)
        deployment.wait_until_clean()
        values = (first_value, deployment.get_object("key"))
        assert_promise(first_value != b"old" and values[1] == b"new", values)


def test_rebuild_from_the_map_of_a_node_lists_a_group_that_a_return_to_a_former_machine_endangers():
    """Node 2 keeps running and has the newest map, but the boot counts are those of the snapshot."""
    with Deployment() as deployment:
        start_one_group(deployment)
        deployment.run_etcdctl("snapshot save etcd.snapshot")
        deployment.restart_node(0)
        deployment.put_object("key", b"old")  # The older disk then stores a lost epoch.
        deployment.wait_until_clean()
        deployment.stop_processes("node-0", signal_number=signal.SIGKILL)
        shutil.copytree(deployment.directory / "data-0", deployment.directory / "copy-0")
        deployment.start_node(0, "--proof-file", deployment.directory / "proof")
        deployment.wait_until_clean()
        deployment.stop_processes(*MONITORS)
        deployment.stop_processes("node-0", "node-1", signal_number=signal.SIGKILL)
        shutil.rmtree(deployment.directory / "data-0")
        (deployment.directory / "copy-0").rename(deployment.directory / "data-0")
        for path in deployment.directory.glob("monitor-*.map"):
            path.unlink()
        deployment.replace_etcd(restores_snapshot=True)
        deployment.start_monitors()
        deployment.start_node(0)
        loss = deployment.run_json("rebuild-map", "node:1", "--dry-run", "--timeout-s", 100)
        assert_promise(loss["groups"] == [0], loss)
