"""P1, P2: a boot in a second, later snapshot of etcd does not end the doubt that a lost backup has left."""

import shutil
import signal
import time

from cluster.deployment import MONITORS
from cluster.harness import wait_until
from cluster.test_partial_partitions import PartitionedDeployment, cut_links
from cluster.test_restore_beside_stale_monitor import assert_get_returns_no_replaced_value, has_detected_the_restore
from promises.markers import requires_rounds


def kill_two_voters(deployment):
    deployment.stop_processes("node-0", "node-2", signal_number=signal.SIGKILL)
    time.sleep(4)  # The epochs of these failures precede the next snapshot.


@requires_rounds
def test_a_get_after_a_second_restore_returns_no_replaced_value(network):
    with PartitionedDeployment() as deployment:
        directory = deployment.directory
        deployment.start_with_isolable_monitor(network)
        deployment.put_object("key", b"old")
        deployment.wait_until_clean()
        kill_two_voters(deployment)
        deployment.run_etcdctl("snapshot save etcd.snapshot")
        cut_links(network)
        for _ in range(2):
            for node in (0, 2):
                deployment.start_node(node)
            deployment.wait_until_clean()
            kill_two_voters(deployment)
        shutil.copytree(directory / "data-0", directory / "copy-0")
        snapshot_epoch = deployment.run_json("status")["epoch"]
        deployment.run_etcdctl("snapshot save later.snapshot")
        deployment.start_node(0, "--proof-file", directory / "proof")

        def release_and_put():
            deployment.run("trust-disks", "--yes", check=False)  # Node 0 has no proof on that machine.
            return deployment.run("put", "key", "-", "--timeout-s", 2, stdin=b"new", check=False).returncode == 0

        wait_until(release_and_put, "nodes 0 and 1 take a write")
        deployment.stop_processes(*MONITORS[:2], "node-0", "node-1", signal_number=signal.SIGKILL)
        shutil.rmtree(directory / "data-0")
        (directory / "copy-0").rename(directory / "data-0")
        deployment.replace_etcd(restores_snapshot=True)
        network.load_firewall_rules("flush chain inet fault input\n")
        backup_paths = [directory / f"{name}.map" for name in MONITORS]
        for index in (0, 1):
            backup_paths[index].unlink()
            deployment.start_monitor(index)

        def have_backups():
            return all(path.exists() and b"127." in path.read_bytes() for path in backup_paths)

        wait_until(lambda: have_backups() or has_detected_the_restore(deployment), "the backups")
        time.sleep(3)  # Monitor 2 reconnects.
        deployment.stop_processes(*MONITORS)
        (directory / "later.snapshot").rename(directory / "etcd.snapshot")
        deployment.replace_etcd(restores_snapshot=True)
        deployment.start_monitors()
        deployment.wait_until_monitors_are_up()
        assert_get_returns_no_replaced_value(deployment, snapshot_epoch)
