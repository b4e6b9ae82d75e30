"""P52, P53: two nodes are destroyed during the upgrade from 0244dab, and the disk of a third hangs."""

import signal
import time

import pytest

from cluster.deployment import MONITORS
from cluster.harness import wait_until
from cluster.known_issues import mark_known_issue
from cluster.releases import requires_release
from cluster.test_delayed_lost_term import ERA_LENGTH, DeploymentWithFaultFiles
from cluster.test_holds_of_old_nodes import assert_object_is_readable, start_with_object
from promises.markers import requires_rounds

pytestmark = requires_release

REASON = "one group whose voter cannot sync makes the monitor refuse the whole command"


@requires_rounds
@pytest.mark.parametrize("is_hung", [False, pytest.param(True, marks=mark_known_issue(REASON, is_certain=False))])
def test_declare_lost_restarts_a_group_without_the_hung_node(network, select_release, is_hung):
    with DeploymentWithFaultFiles(network, select_release) as deployment:
        key = start_with_object(deployment, voters={0, 1, 5})
        deployment.stop_processes(*MONITORS, "node-2", signal_number=signal.SIGKILL)
        deployment.start_monitors()
        deployment.start_node(2)
        wait_until(lambda: deployment.run_json("status")["epoch"] >= 2 * ERA_LENGTH, "two eras pass")
        deployment.wait_until_clean()
        if is_hung:
            deployment.set_sync_delay(3, 600_000_000)
        deployment.stop_processes(*MONITORS, "node-0", "node-1", signal_number=signal.SIGKILL)
        deployment.start_monitors()
        for node in (0, 1):
            deployment.wait_for_node(node, up=False)
        time.sleep(3)  # The other nodes report.
        deployment.run("declare-lost", "node:0", "node:1", "--yes", check=False)
        assert_object_is_readable(deployment, key)
