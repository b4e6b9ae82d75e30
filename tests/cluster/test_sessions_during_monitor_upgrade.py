"""P5, P19, P60: a short interruption of etcd while the monitors are upgraded must not prevent a later failover."""

import os
import signal
import time

import pytest

from cluster.deployment import MONITORS, NODES
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from cluster.status_codes import OK
from cluster.test_partial_partitions import PartitionedDeployment, cut_links
from promises.markers import requires_rounds

pytestmark = [requires_release, requires_rounds]

SETTLING_TIME_S = 12


class DeploymentInUpgrade(PartitionedDeployment):
    def start_and_upgrade_monitors(self, network, select_release, upgraded_count):
        """Starts one old group, with the mark 1 on all links of monitor 0, and upgrades the first monitors."""
        self.ports["etcd"] = 9379
        self.group_ids["etcd"] = max(self.group_ids.values()) + 1
        select_release("old")
        links = [(MONITORS[0], name) for name in self.ports if name != MONITORS[0]]
        self.start_with_marked_links(network, links, group_count=1, node_count=4)
        self.put_object("key", b"value")
        self.primary = self.run_json("locate", "key")["primary"]
        select_release("new")
        for index in range(upgraded_count):
            self.stop_processes(MONITORS[index])
            self.start_monitor(index)
            time.sleep(3)
            self.wait_until_monitors_are_up()

    def assert_put_outlives_machine(self, monitor):
        self.stop_processes(monitor, NODES[self.primary], signal_number=signal.SIGKILL)
        result = self.run("put", "key", os.devnull, "--timeout-s", 20, check=False)
        assert_promise(result.returncode == OK, self.run("explain", 0, check=False))


@pytest.mark.parametrize("partition_s", [0, 4, 5, 8])
def test_old_monitors_lead_after_a_partition_of_the_upgraded_one(network, select_release, partition_s):
    with DeploymentInUpgrade() as deployment:
        deployment.start_and_upgrade_monitors(network, select_release, upgraded_count=1)
        if partition_s:
            cut_links(network)
            time.sleep(partition_s)
            network.load_firewall_rules("flush chain inet fault input\n")
        time.sleep(SETTLING_TIME_S)
        deployment.assert_put_outlives_machine(MONITORS[0])


@pytest.mark.parametrize("outage_s", [0, 3])
def test_failover_works_long_after_an_outage_of_etcd(network, select_release, outage_s):
    with DeploymentInUpgrade() as deployment:
        deployment.start_and_upgrade_monitors(network, select_release, upgraded_count=2)
        deployment.processes["etcd"].send_signal(signal.SIGSTOP)
        time.sleep(outage_s)
        deployment.processes["etcd"].send_signal(signal.SIGCONT)
        time.sleep(SETTLING_TIME_S)
        deployment.assert_put_outlives_machine(MONITORS[2])
