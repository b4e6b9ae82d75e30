"""P20: a node that only the leader cannot reach boots through a standby monitor."""

import time

import pytest

from cluster.deployment import MONITORS
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.test_partial_partitions import PartitionedDeployment

BOOT_TIMEOUT_S = 20


@pytest.mark.parametrize("restarts_etcd", [False, True])
def test_standby_registers_a_node_that_the_leader_does_not_hear(network, restarts_etcd):
    with PartitionedDeployment() as deployment:
        deployment.mark_links(network, {(name, "node-0"): index + 1 for index, name in enumerate(MONITORS)})
        deployment.start_new_cluster(group_count=4)
        leader = deployment.run_json("status")["leader_index"]
        deployment.stop_processes("node-0", MONITORS[max({0, 1, 2} - {leader})])
        deployment.wait_for_node(0, up=False)
        if restarts_etcd:
            deployment.stop_processes("etcd")
            deployment.start_etcd()
        deployment.run("throttle", "1GB", "--timeout-s", 60)
        time.sleep(3)  # Each monitor reads etcd.
        leader = deployment.run_json("status")["leader_index"]
        network.load_firewall_rules(f"add rule inet fault input ct mark {leader + 1} drop\n")
        incarnation = deployment.run_json("status")["nodes"][0]["incarnation"]
        deployment.start_node(0)
        deadline = time.monotonic() + BOOT_TIMEOUT_S

        def has_booted():
            return deployment.run_json("status")["nodes"][0]["incarnation"] != incarnation

        wait_until(lambda: has_booted() or time.monotonic() > deadline, "the boot or its timeout")
        assert_promise(has_booted(), f"node 0 is not registered after {BOOT_TIMEOUT_S} s")
