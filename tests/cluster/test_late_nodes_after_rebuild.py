"""P59: nodes with the epochs of an abandoned history return after a rebuild that began from a node's map."""

import shutil
import signal

import pytest

from cluster.deployment import MONITORS, NODES, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.test_map_history import start_nodes

RESTORED_NODES = (0, 1, 2)
LATE_NODES = (3, 4, 5)
VALUE = b"a write of the abandoned history"


def remove_backups(deployment):
    for path in deployment.directory.glob("monitor-*.map"):
        path.unlink()


def add_and_remove_late_nodes(deployment):
    start_nodes(deployment, LATE_NODES)
    wait_until(lambda: sum(node["up"] for node in deployment.get_nodes().values()) == len(NODES), "all nodes are up")
    selectors = [f"node:{node}" for node in LATE_NODES]
    deployment.run("drain", *selectors)
    deployment.wait_until_clean()
    deployment.stop_processes(*(NODES[node] for node in LATE_NODES))
    for node in LATE_NODES:
        deployment.wait_for_node(node, up=False)
    deployment.run("remove", *selectors)


def start_cluster(deployment):
    deployment.create(group_count=1, node_count=len(RESTORED_NODES))
    deployment.start_etcd()
    deployment.start_monitors()
    start_nodes(deployment, RESTORED_NODES)
    deployment.wait_until_clean()


def rebuild_map(deployment, loses_backups):
    if loses_backups:
        deployment.stop_processes(*MONITORS)
        remove_backups(deployment)
    deployment.replace_etcd(restores_snapshot=False)
    if loses_backups:
        deployment.start_monitors()
    deployment.wait_until_store_is_behind()
    deployment.run("rebuild-map", "--timeout-s", 60)
    deployment.wait_until_clean()


def abandon_a_history(deployment, reuses_ids):
    """Moves the group to LATE_NODES, writes VALUE, stops those, and restores all other machines."""
    start_cluster(deployment)
    if reuses_ids:
        add_and_remove_late_nodes(deployment)
        for node in LATE_NODES:
            shutil.rmtree(deployment.directory / f"data-{node}")
    deployment.put_object("key", b"old")
    deployment.stop_processes(*NODES[:3])
    for node in RESTORED_NODES:
        shutil.copytree(deployment.directory / f"data-{node}", deployment.directory / f"copy-{node}")
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    start_nodes(deployment)
    wait_until(lambda: sum(node["up"] for node in deployment.get_nodes().values()) == len(NODES), "all nodes are up")
    deployment.run("add", *(f"node:{node}" for node in LATE_NODES))
    deployment.run("drain", *(f"node:{node}" for node in RESTORED_NODES))
    deployment.wait_until_clean()
    deployment.put_object("key", VALUE)
    deployment.stop_processes(*MONITORS, *NODES, signal_number=signal.SIGKILL)
    deployment.replace_etcd(restores_snapshot=True)
    remove_backups(deployment)
    for node in RESTORED_NODES:
        shutil.rmtree(deployment.directory / f"data-{node}")
        (deployment.directory / f"copy-{node}").rename(deployment.directory / f"data-{node}")
    deployment.start_monitors()
    start_nodes(deployment, RESTORED_NODES)
    deployment.wait_until_clean()


@pytest.mark.parametrize("reuses_ids", [False, True])
@pytest.mark.parametrize("loses_backups", [False, True])
def test_late_nodes_of_an_abandoned_history_stop_the_monitors(loses_backups, reuses_ids):
    with Deployment() as deployment:
        abandon_a_history(deployment, reuses_ids)
        rebuild_map(deployment, loses_backups)
        start_nodes(deployment, LATE_NODES)

        def is_store_behind():
            status = deployment.run_json("status")
            up_count = sum(node["up"] for node in status["nodes"])
            assert_promise(up_count < len(NODES), "the late nodes have joined without a confirmation")
            return status["map_store"] == "behind"

        wait_until(is_store_behind, "the monitors notice the lost epochs")
        deployment.stop_processes(*NODES)
        start_nodes(deployment)
        assert deployment.run_json("rebuild-map", "--dry-run", "--timeout-s", 60)["groups"] == [0]
        deployment.run("rebuild-map", "--yes", "--timeout-s", 60)
        assert deployment.get_object("key") == VALUE


@pytest.mark.parametrize(
    "loses_backups",
    [False, pytest.param(True, marks=mark_known_issue("the map of a node lists no skipped epochs", is_certain=False))],
)
def test_a_removed_node_that_restarts_stops_no_monitor(loses_backups):
    with Deployment() as deployment:
        start_cluster(deployment)
        add_and_remove_late_nodes(deployment)
        deployment.stop_processes(*MONITORS)
        deployment.start_monitors()
        deployment.run("throttle", "1GB", "--timeout-s", 60)  # Commits a skip.
        deployment.wait_until_clean()  # The nodes receive that epoch, so their maps omit the removed nodes.
        rebuild_map(deployment, loses_backups)
        start_nodes(deployment, LATE_NODES)

        def are_all_nodes_up():
            status = deployment.run_json("status")
            assert_promise(status["map_store"] != "behind", "the monitors take the epoch of a removed node for lost")
            return sum(node["up"] for node in status["nodes"]) == len(NODES)

        wait_until(are_all_nodes_up, "the removed nodes join")
