"""P46: no command changes a node before the first epoch, which boots the initial nodes and places the groups."""

import time

import pytest

from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise

PLACEMENT_DELAY_S = 3  # The leader places the groups in the epoch of the last boot.


@pytest.mark.parametrize("is_declared_lost", [False, True])
def test_monitors_survive_the_initial_placement(is_declared_lost):
    with Deployment() as deployment:
        deployment.create(group_count=8, node_count=3)
        deployment.start_etcd()
        deployment.start_monitors()
        for node in (0, 1):
            deployment.start_node(node)
        wait_until(lambda: all("registering" in deployment.read_log(f"node-{node}") for node in (0, 1)), "2 requests")
        deployment.stop_processes("node-0")
        if is_declared_lost:
            assert deployment.run("declare-lost", "node:0", "--yes", "--timeout-s", 2, check=False).returncode != 0
        assert deployment.run("add", "node:0", "--timeout-s", 2, check=False).returncode != 0
        assert deployment.run_json("status")["epoch"] == 0
        deployment.start_node(2)
        time.sleep(PLACEMENT_DELAY_S)
        exit_codes = [deployment.processes[name].poll() for name in MONITORS]
        assert_promise(exit_codes == [None] * len(MONITORS), exit_codes)
        deployment.start_node(0)
        deployment.wait_until_clean()
