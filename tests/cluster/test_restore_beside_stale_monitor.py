"""P1, P2, P57, P58: a monitor that was cut off does not vouch for a restored etcd to monitors without a backup."""

import shutil
import signal
import time

from cluster.deployment import MONITORS
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.test_partial_partitions import PartitionedDeployment, cut_links


def restore_to_the_epoch_of_the_cut(deployment, network):
    """Only node 1, which is down, and a destroyed machine of node 0 have the value "new". Starts no node."""
    deployment.start_with_isolable_monitor(network)
    deployment.put_object("key", b"old")
    deployment.wait_until_clean()
    deployment.stop_processes("node-0", "node-2", signal_number=signal.SIGKILL)
    shutil.copytree(deployment.directory / "data-0", deployment.directory / "copy-0")
    time.sleep(4)  # The epochs of these failures precede the snapshot.
    deployment.run_etcdctl("snapshot save etcd.snapshot")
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
    for index, name in enumerate(lost_monitors):
        (deployment.directory / f"{name}.map").unlink()
        deployment.start_monitor(index)
    wait_until(lambda: all(deployment.read_log(name).count("loaded the map") == 2 for name in lost_monitors), "loads")
    time.sleep(4)  # Monitor 2 reconnects.


@mark_known_issue("a monitor that has missed epochs stays verified, and verifies the others", is_certain=False)
def test_a_get_after_the_restore_returns_no_replaced_value(network):
    with PartitionedDeployment() as deployment:
        restore_to_the_epoch_of_the_cut(deployment, network)
        for node in (0, 2):
            deployment.start_node(node)
        value = deployment.run("get", "key", "-", "--timeout-s", 8, check=False).stdout
        assert_promise(value != b"old", value)


@mark_known_issue("a monitor that has missed epochs stays verified, and verifies the others", is_certain=False)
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
