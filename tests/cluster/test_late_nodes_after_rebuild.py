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


def abandon_a_history(deployment):
    """Moves the group to LATE_NODES, writes VALUE, stops those, and restores all other machines."""
    deployment.create(group_count=1, node_count=len(RESTORED_NODES))
    deployment.start_etcd()
    deployment.start_monitors()
    start_nodes(deployment, RESTORED_NODES)
    deployment.wait_until_clean()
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


@pytest.mark.parametrize(
    "loses_backups", [False, pytest.param(True, marks=mark_known_issue("a node's map lists no skipped epochs"))]
)
def test_late_nodes_of_an_abandoned_history_stop_the_monitors(loses_backups):
    with Deployment() as deployment:
        abandon_a_history(deployment)
        if loses_backups:
            deployment.stop_processes(*MONITORS)
            remove_backups(deployment)
        deployment.replace_etcd(restores_snapshot=False)
        if loses_backups:
            deployment.start_monitors()
        deployment.wait_until_store_is_behind()
        deployment.run("rebuild-map", "--timeout-s", 60)
        deployment.wait_until_clean()
        start_nodes(deployment, LATE_NODES)

        def is_store_behind():
            status = deployment.run_json("status")
            up_count = sum(node["up"] for node in status["nodes"])
            assert_promise(up_count < len(NODES), "the late nodes have joined without a confirmation")
            return status["map_store"] == "behind"

        wait_until(is_store_behind, "the monitors notice the lost epochs")
