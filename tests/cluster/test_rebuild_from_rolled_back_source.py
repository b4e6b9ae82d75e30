"""P18, P56: rebuild-map restarts no group from a restored disk if an intact voter has the same log."""

import signal
import time

import pytest

from cluster.deployment import MONITORS, NODES, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.test_late_nodes_after_rebuild import remove_backups
from cluster.test_map_history import start_nodes
from cluster.test_rebuild_beside_outdated_pair import (
    OUTDATED_NODES,
    replace_stopped_node,
    restart_monitors,
    start_and_save_snapshot,
)
from cluster.test_rebuild_from_node_backups import copy_paused_store, restore_store
from promises.markers import requires_rounds

pytestmark = requires_rounds

RESTORED_NODE = 0


def copy_store_before_its_last_boot(deployment):
    """RESTORED_NODE is not the primary at that boot, so the log of the copy equals those of the other voters."""
    deployment.stop_processes(NODES[RESTORED_NODE])
    deployment.put_object("key", b"new")
    deployment.start_node(RESTORED_NODE)
    deployment.wait_until_clean()
    time.sleep(2)  # The node syncs its log.
    copy_paused_store(deployment, RESTORED_NODE)
    deployment.restart_node(RESTORED_NODE)


def fetch_map_from_running_nodes(deployment, restores_snapshot=False):
    """Loses etcd and the map backups, and stops all nodes once rebuild-map asks for their restart."""
    deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
    remove_backups(deployment)
    deployment.replace_etcd(restores_snapshot)
    deployment.start_monitors()
    start_nodes(deployment, OUTDATED_NODES)

    def is_restart_required():
        result = deployment.run("rebuild-map", "--dry-run", "--timeout-s", 3, check=False)
        return b"restart all nodes" in result.stderr

    wait_until(is_restart_required, "rebuild-map asks for a restart of all nodes")
    deployment.stop_processes(*set(NODES) & set(deployment.processes))


@pytest.mark.parametrize("restores_disk", [False, True])
def test_group_serves_beside_a_restored_disk_with_an_equal_log(restores_disk):
    with Deployment() as deployment:
        start_and_save_snapshot(deployment)
        for node in OUTDATED_NODES:
            replace_stopped_node(deployment, node, node + 3)
        restart_monitors(deployment)
        deployment.restart_node(deployment.run_json("locate", "key")["primary"])
        copy_store_before_its_last_boot(deployment)
        fetch_map_from_running_nodes(deployment)
        if restores_disk:
            restore_store(deployment, RESTORED_NODE)
        start_nodes(deployment, (0, 1, 2, 4, 5))
        deployment.run("rebuild-map", "--yes", "--timeout-s", 60)
        result = deployment.run("get", "key", "-", "--timeout-s", 20, check=False)
        assert_promise(result.stdout == b"new", result)


@pytest.mark.parametrize(
    "restores_disk",
    [False, pytest.param(True, marks=mark_known_issue("the source's boot counts as a rollback", is_certain=False))],
)
def test_group_serves_if_the_restored_disk_is_the_only_voter_of_the_snapshot(restores_disk):
    with Deployment() as deployment:
        start_and_save_snapshot(deployment)
        for node in OUTDATED_NODES:
            replace_stopped_node(deployment, node, node + 3)
        restart_monitors(deployment)
        primary = deployment.run_json("locate", "key")["primary"]
        deployment.processes[NODES[primary]].send_signal(signal.SIGSTOP)  # Starts a term without a boot.
        deployment.wait_for_node(primary, up=False)
        deployment.processes[NODES[primary]].send_signal(signal.SIGCONT)
        deployment.put_object("key", b"new")
        deployment.wait_until_clean()
        time.sleep(2)  # The node syncs its log.
        copy_paused_store(deployment, RESTORED_NODE)
        deployment.run("throttle", "2GB")  # The epoch mark raises the durable sequence.
        time.sleep(2.5)  # The epoch marks lag by 1 s.
        fetch_map_from_running_nodes(deployment, restores_snapshot=True)
        if restores_disk:
            restore_store(deployment, RESTORED_NODE)
        start_nodes(deployment, (0, 1, 2, 4, 5))
        deployment.run("rebuild-map", "--yes", "--timeout-s", 60)
        result = deployment.run("get", "key", "-", "--timeout-s", 20, check=False)
        assert_promise(result.stdout == b"new", result)
