"""P59: nodes with the epochs of a history that 0244dab has abandoned return after the upgrade."""

import pytest

from cluster.deployment import MONITORS, NODES, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from cluster.test_late_nodes_after_rebuild import (
    LATE_NODES,
    RESTORED_NODES,
    VALUE,
    abandon_a_history,
    add_and_remove_late_nodes,
    rebuild_map,
    start_cluster,
)
from cluster.test_map_history import start_nodes
from cluster.test_upgrade import FIRST_BALLOT_EPOCH

pytestmark = requires_release


def upgrade_running_processes(deployment, select_release):
    select_release("new")
    for index, name in enumerate(MONITORS):
        deployment.stop_processes(name)
        deployment.start_monitor(index)
        deployment.wait_until_monitors_are_up()
    for node in RESTORED_NODES:
        deployment.restart_node(node)
    wait_until(lambda: deployment.run_json("status")["epoch"] >= FIRST_BALLOT_EPOCH, "an epoch with ballots")


def start_late_nodes(deployment):
    """Returns whether they have stopped the monitors, instead of joining."""
    start_nodes(deployment, LATE_NODES)

    def has_reacted():
        status = deployment.run_json("status")
        return status["map_store"] == "behind" or sum(node["up"] for node in status["nodes"]) == len(NODES)

    wait_until(has_reacted, "the late nodes stop the monitors or join")
    return deployment.run_json("status")["map_store"] == "behind"


def test_nodes_that_the_old_release_removed_stop_no_monitor(select_release):
    with Deployment() as deployment:
        start_cluster(deployment)
        add_and_remove_late_nodes(deployment)
        upgrade_running_processes(deployment, select_release)
        assert_promise(not start_late_nodes(deployment), "the monitors take the epoch of a removed node for lost")


@pytest.mark.parametrize("reuses_ids", [False, True])
def test_late_nodes_with_epochs_of_the_old_release_stop_the_monitors(select_release, reuses_ids):
    with Deployment() as deployment:
        abandon_a_history(deployment, reuses_ids)
        upgrade_running_processes(deployment, select_release)
        rebuild_map(deployment, loses_backups=True)
        if start_late_nodes(deployment):
            deployment.stop_processes(*NODES)
            start_nodes(deployment)
            deployment.run("rebuild-map", "--yes", "--timeout-s", 60)
        value = deployment.get_object("key")
        assert_promise(value == VALUE, f"the late nodes have joined without a confirmation, and the value is {value}")
