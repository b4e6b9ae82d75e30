"""P57: `rebuild-map` lists a group whose only copy is on a named node, the source of its lineage."""

import shutil
import signal

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.test_partial_partitions import PartitionedDeployment, cut_links
from cluster.test_rebuild_after_rollback import start_with_marked_links_of_node_1


def test_rebuild_lists_a_group_whose_second_voter_has_not_copied_the_lineage(network):
    with PartitionedDeployment() as deployment:
        start_with_marked_links_of_node_1(network, deployment)
        deployment.put_object("key", b"value")
        deployment.wait_until_clean()
        # As a running primary, node 1 would refill the empty disks.
        incarnation = deployment.get_node_status(1)["incarnation"]
        deployment.stop_processes("node-0", "node-1", "node-2", signal_number=signal.SIGKILL)
        deployment.start_node(1)
        for node in (0, 2):
            shutil.rmtree(deployment.directory / f"data-{node}")
            deployment.start_node(node)
        for node in (0, 2):
            deployment.wait_for_node(node, up=True, generation=2)
        wait_until(lambda: deployment.get_node_status(1)["incarnation"] > incarnation, "node 1 has booted")
        cut_links(network)
        deployment.run("declare-lost", "--yes", "--timeout-s", 30)
        deployment.replace_etcd(restores_snapshot=False)
        deployment.wait_until_store_is_behind()
        deployment.stop_processes("node-1", signal_number=signal.SIGKILL)
        loss = deployment.run_json("rebuild-map", "node:1", "--dry-run", "--timeout-s", 100)
        assert_promise(loss["groups"] == [0], loss)
