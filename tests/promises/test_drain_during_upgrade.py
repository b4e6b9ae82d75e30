"""Upgraded monitors finish a drain of nodes that still run the last release."""

import re
import signal
import time

import pytest

from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release

pytestmark = pytest.mark.long


def start_with_upgraded_monitors(deployment, select_release):
    deployment.start_new_cluster(group_count=48)
    select_release("new")
    for index in range(3):
        deployment.stop_processes(f"monitor-{index}")
        deployment.start_monitor(index)
        deployment.wait_until_monitors_are_up()
    deployment.wait_until_clean()


@requires_release
@pytest.mark.parametrize(
    "drained_nodes, is_one_down, timeout_s",
    [
        pytest.param((0, 1), False, 20, id="two"),
        pytest.param((0, 1, 2), False, 20, id="three"),
        pytest.param((0, 1, 2), True, 45, id="three_with_one_down"),
    ],
)
def test_drain_of_old_nodes_ends(select_release, drained_nodes, is_one_down, timeout_s):
    with Deployment() as deployment:
        start_with_upgraded_monitors(deployment, select_release)
        if is_one_down:
            deployment.stop_processes("node-2", signal_number=signal.SIGKILL)
        first_epoch = deployment.run_json("drain", *(f"node:{node}" for node in drained_nodes))["epoch"]
        result = deployment.run("wait-clean", "--timeout-s", timeout_s, check=False)
        epoch_count = deployment.run_json("status")["epoch"] - first_epoch
        assert_promise(result.returncode == 0, (result.stderr, f"{epoch_count} epochs"))


def read_logged_epochs(deployment):
    """The difference of two epochs is no count of commits, since a new leader skips many."""
    epochs = {epoch for name in MONITORS for epoch in re.findall(r"epoch (\d+) by monitor", deployment.read_log(name))}
    assert epochs, "the monitors log no epoch"
    return epochs


def start_blocked_drain(deployment):
    """Pauses node 5, which alone could take the groups of node 2, and drains that node and two others."""
    deployment.processes["node-5"].send_signal(signal.SIGSTOP)
    deployment.run("drain", "node:0", "node:1", "node:2")


def count_later_epochs(deployment):
    """Returns the number of epochs from 8 to 16 s after the call."""
    time.sleep(8)
    earlier_epochs = read_logged_epochs(deployment)
    time.sleep(8)
    return len(read_logged_epochs(deployment) - earlier_epochs)


@requires_release
def test_monitors_commit_few_epochs_while_a_target_is_down(select_release):
    with Deployment() as deployment:
        start_with_upgraded_monitors(deployment, select_release)
        start_blocked_drain(deployment)
        epoch_count = count_later_epochs(deployment)
        deployment.run("ls", "--timeout-s", 5)
        deployment.processes["node-5"].send_signal(signal.SIGCONT)
        deployment.run("wait-clean", "--timeout-s", 40)
        assert_promise(epoch_count < 10, f"{epoch_count} epochs in 8 s")


def test_many_groups_cause_few_epochs_while_a_target_is_down():
    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=1024)
        start_blocked_drain(deployment)

        def have_possible_moves_ended():
            status = deployment.run_json("status")
            time.sleep(1)
            is_drained = all(node["target_count"] == node["primary_count"] == 0 for node in status["nodes"][:2])
            return is_drained and deployment.run_json("status")["epoch"] == status["epoch"]

        # The limits on moves for each host and on handoffs for each node spread 1,024 moves over more than a minute.
        wait_until(have_possible_moves_ended, "nodes 0 and 1 are drained", timeout_s=240)
        epoch_count = count_later_epochs(deployment)
        deployment.processes["node-5"].send_signal(signal.SIGCONT)
        assert_promise(epoch_count < 10, f"{epoch_count} epochs in 8 s")
