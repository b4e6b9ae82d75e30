"""P44, P67: stopped nodes that no group uses do not make the leader of a clean cluster count as isolated."""

import time

import pytest

from cluster.deployment import Deployment
from cluster.known_issues import assert_promise

NODE_COUNT = 7
DRAINED_NODES = range(3, NODE_COUNT)


@pytest.mark.parametrize("stops_monitor", [False, True])
def test_ok_to_stop_approves_a_node_of_a_clean_cluster(stops_monitor):
    with Deployment() as deployment:
        deployment.create(group_count=8, node_count=NODE_COUNT)
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(NODE_COUNT):
            deployment.start_node(node)
        deployment.wait_until_clean()
        deployment.run("drain", *(f"node:{node}" for node in DRAINED_NODES))
        deployment.wait_until_clean()
        deployment.stop_processes(*(f"node-{node}" for node in DRAINED_NODES))
        if stops_monitor:
            deployment.stop_processes("monitor-2")
        time.sleep(3)  # The heartbeats of the stopped nodes become overdue.
        deployment.wait_until_clean()
        result = deployment.run("ok-to-stop", "node:0", check=False)
        assert_promise(result.returncode == 0, result.stderr)
