"""P64: `trust-disks` runs during the upgrade from 0244dab, while two voters of a held group are down."""

import signal
import subprocess

import pytest

from cluster.deployment import MONITORS, NODES
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from cluster.test_delayed_lost_term import ERA_LENGTH
from cluster.test_holds_of_old_nodes import wait_for_unreported_nodes
from cluster.test_lost_term_in_upgrade import MixedDeployment
from promises.test_lost_write import get_voters

pytestmark = requires_release


@pytest.mark.parametrize("enters_two_eras", [False, True])
def test_trust_disks_exits_beside_two_absent_voters(network, select_release, enters_two_eras):
    with MixedDeployment(network, select_release) as deployment:
        deployment.start_with_one_group()
        deployment.wait_for_backups()
        voters = sorted(get_voters(deployment))
        if enters_two_eras:
            deployment.stop_processes(*MONITORS, NODES[voters[2]], signal_number=signal.SIGKILL)
            deployment.start_monitors()
            deployment.start_node(voters[2])
            wait_until(lambda: deployment.get_row()["term"] >= 2 * ERA_LENGTH, "the group has a term of era 2")
            deployment.wait_until_clean()
        deployment.stop_processes(*MONITORS, *(NODES[node] for node in voters[:2]), signal_number=signal.SIGKILL)
        deployment.start_monitors()
        wait_for_unreported_nodes(deployment, voters[:2])
        for node in voters[:2]:
            deployment.wait_for_node(node, up=False)
        with deployment.start_command("trust-disks", "--yes", "--timeout-s", 2) as command:
            try:
                command.wait(30)
            except subprocess.TimeoutExpired:
                command.kill()
        assert_promise(command.returncode != -signal.SIGKILL, "trust-disks still runs 28 s after its timeout")
