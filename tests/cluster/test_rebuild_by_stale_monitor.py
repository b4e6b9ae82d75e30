"""P57: a monitor that kept running, but missed a boot, does not let a proof file keep a group off the list."""

import json
import shutil
import signal

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.test_partial_partitions import PartitionedDeployment, cut_links


def test_rebuild_by_a_monitor_that_missed_a_boot_lists_the_group(network):
    """Monitor 2 is cut off while node 0 runs on another machine. Of the nodes, only node 1 sees that boot."""
    with PartitionedDeployment() as deployment:
        deployment.start_with_isolable_monitor(network)
        deployment.put_object("key", b"old")
        deployment.wait_until_clean()
        deployment.stop_processes("node-0", "node-2", signal_number=signal.SIGKILL)
        shutil.copytree(deployment.directory / "data-0", deployment.directory / "copy-0")
        cut_links(network)
        deployment.start_node(0, "--proof-file", deployment.directory / "proof")

        def release_and_put():
            deployment.run("trust-disks", "--yes", check=False)  # Node 0 has no proof on that machine.
            return deployment.run("put", "key", "-", "--timeout-s", 2, stdin=b"new", check=False).returncode == 0

        wait_until(release_and_put, "nodes 0 and 1 take a write")
        deployment.stop_processes("monitor-0", "monitor-1", "node-0", "node-1", signal_number=signal.SIGKILL)
        shutil.rmtree(deployment.directory / "data-0")
        (deployment.directory / "copy-0").rename(deployment.directory / "data-0")
        deployment.replace_etcd(restores_snapshot=False)
        network.load_firewall_rules("flush chain inet fault input\n")
        for node in (0, 2):
            deployment.start_node(node)
        result = deployment.run("rebuild-map", "node:1", "--dry-run", "--timeout-s", 100, "--json", check=False)
        loss = json.loads(result.stdout)
        if "error" in loss:
            # The kernel has retransmitted that boot from a killed process, so monitor 2 has detected the rollback.
            assert "an empty or damaged store, among them 0" in loss["error"]
        elif not loss["groups"]:
            deployment.run("rebuild-map", "node:1", "--yes", "--timeout-s", 100)
            value = deployment.get_object("key")
            assert_promise(value == b"new", (loss, value))
