"""P19, P60: an upgraded monitor that restarts during a partition must not disable the monitors of the last release."""

import itertools
import time

import pytest

from cluster.deployment import MONITORS
from cluster.releases import requires_release
from cluster.test_partial_partitions import cut_links
from cluster.test_sessions_during_monitor_upgrade import SETTLING_TIME_S, DeploymentInUpgrade
from promises.markers import requires_rounds

pytestmark = [requires_release, requires_rounds]

PHASE_TIME_S = 5


def cut_links_between_monitors(network, deployment):
    """Separates monitor 0 from the other monitors, until the table `monitors` is deleted."""
    rules = "add table inet monitors\nadd chain inet monitors output { type filter hook output priority 0; }\n"
    for monitor in MONITORS[1:]:
        for source, destination in itertools.permutations((MONITORS[0], monitor)):
            match = f"meta skgid {deployment.group_ids[source]} th dport {deployment.ports[destination]}"
            rules += f"add rule inet monitors output {match} drop\n"
    network.load_firewall_rules(rules)


@pytest.mark.parametrize(
    "restarts",
    [False, True],
)
def test_old_monitors_lead_after_a_restart_of_the_upgraded_one(network, select_release, restarts):
    with DeploymentInUpgrade() as deployment:
        deployment.start_and_upgrade_monitors(network, select_release, upgraded_count=1)
        cut_links_between_monitors(network, deployment)
        if restarts:
            deployment.stop_processes(MONITORS[0])
            deployment.start_monitor(0)
        time.sleep(PHASE_TIME_S)
        cut_links(network)
        time.sleep(PHASE_TIME_S)
        network.load_firewall_rules("flush chain inet fault input\n")
        time.sleep(SETTLING_TIME_S)
        network.load_firewall_rules("delete table inet monitors\n")
        time.sleep(PHASE_TIME_S)
        deployment.assert_put_outlives_machine(MONITORS[0])
