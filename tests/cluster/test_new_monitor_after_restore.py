"""P1, P2: after a restore of etcd, a replacement monitor takes the map for verified from a stale monitor's beacon."""

import time

import pytest

from cluster.deployment import MONITORS
from cluster.harness import wait_until
from cluster.test_restore_beneath_running_monitor import RestorableDeployment
from promises.markers import requires_rounds

WARM_UP_TIME_S = 6  # Longer than cold_start_quiet_time, after which a new monitor may lead.


class DeploymentWithReplacedMonitors(RestorableDeployment):
    """Starts the monitors `replaced_indexes` without their backups once etcd has been restored."""

    def __init__(self, network, replaced_indexes):
        super().__init__(network)
        self.replaced_indexes = replaced_indexes

    def start_etcd(self, *options):
        is_restored = (self.directory / "etcd/data").exists()
        super().start_etcd(*options)
        if not is_restored:
            return
        # Only the TCP connections of the killed processes stay cut, since their machines would retransmit nothing.
        self.network.load_firewall_rules(
            "flush chain inet fault output\ninsert rule inet fault input meta l4proto udp accept\n"
        )
        for index in self.replaced_indexes:
            (self.directory / f"{MONITORS[index]}.map").unlink()
            self.start_monitor(index)
        wait_until(
            lambda: all(self.read_log(MONITORS[index]).count("loaded the map") > 1 for index in self.replaced_indexes),
            "each new monitor has loaded the map",
        )
        time.sleep(WARM_UP_TIME_S)


@requires_rounds
@pytest.mark.parametrize("replaced_indexes", [(), (0, 1)], ids=["absent", "replaced"])
def test_a_get_beside_replaced_monitors_returns_no_replaced_value(network, replaced_indexes):
    with DeploymentWithReplacedMonitors(network, replaced_indexes) as deployment:
        deployment.lose_a_voter_change()
        deployment.assert_replaced_value_is_not_served()
