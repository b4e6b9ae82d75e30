"""P1, P57: etcd is restored without map backups, and two stores end between its snapshot and a new monitor leader."""

import shutil
import signal
import time

import pytest

from cluster.deployment import MONITORS, NODES, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.test_map_history import start_nodes
from cluster.test_map_rebuild import lose_etcd
from promises.markers import requires_rounds

pytestmark = requires_rounds

OUTDATED_NODES = (1, 2)


def start_and_save_snapshot(deployment):
    deployment.create(group_count=1, node_count=3)
    deployment.start_etcd()
    deployment.start_monitors()
    start_nodes(deployment, range(3))
    deployment.wait_until_clean()
    deployment.put_object("key", b"old")
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    deployment.run("throttle", "1GB")  # Commits an epoch that the snapshot lacks.
    time.sleep(2.5)  # The epoch marks lag by 1 s.


def restart_monitors(deployment):
    deployment.stop_processes(*MONITORS)
    deployment.start_monitors()


def replace_stopped_node(deployment, node, new_node):
    deployment.stop_processes(NODES[node])
    deployment.start_node(new_node)
    wait_until(lambda: deployment.get_nodes().get(new_node, {}).get("up"), "the new node is up")
    deployment.run("add", f"node:{new_node}")
    deployment.run("drain", f"node:{node}")
    deployment.wait_until_clean()


def assert_rebuild_keeps_the_write(deployment):
    deployment.wait_until_store_is_behind()
    plan = deployment.run_json("rebuild-map", "--dry-run", "--timeout-s", 60)
    deployment.run("rebuild-map", "--yes", "--timeout-s", 60)
    result = deployment.run("get", "key", "-", "--timeout-s", 30, check=False)
    assert_promise(result.stdout == b"new", (plan, result.stdout, result.stderr))
    return plan


@pytest.mark.parametrize("has_uncommitted_put", [False, True], ids=["prefix", "uncommitted_put"])
@pytest.mark.parametrize("changes_leader", [False, True])
def test_rebuild_keeps_the_writes_beside_a_restored_disk(changes_leader, has_uncommitted_put):
    with Deployment() as deployment:
        start_and_save_snapshot(deployment)
        primary = deployment.run_json("locate", "key")["primary"]
        intact_node, restored_node = sorted(set(range(3)) - {primary})
        data, copy = (deployment.directory / f"{name}-{restored_node}" for name in ("data", "copy"))
        if has_uncommitted_put:
            for node in (intact_node, restored_node):
                deployment.processes[NODES[node]].send_signal(signal.SIGSTOP)
            deployment.run("put", "key", "-", "--timeout-s", 1, stdin=b"unacknowledged", check=False)
        deployment.stop_processes(*NODES[:3], signal_number=signal.SIGKILL)
        shutil.copytree(data, copy)
        if changes_leader:
            restart_monitors(deployment)
        start_nodes(deployment, (intact_node, restored_node))
        deployment.put_object("key", b"new")
        lose_etcd(deployment, backups={})
        shutil.rmtree(data)
        copy.rename(data)
        start_nodes(deployment, range(3))
        assert_rebuild_keeps_the_write(deployment)


@pytest.mark.parametrize("changes_leader", [False, True])
def test_rebuild_keeps_the_writes_beside_a_replaced_disk(changes_leader):
    with Deployment() as deployment:
        start_and_save_snapshot(deployment)
        replace_stopped_node(deployment, 1, 4)
        deployment.stop_processes(NODES[2], NODES[0])
        if changes_leader:
            restart_monitors(deployment)
        deployment.start_node(0)
        deployment.put_object("key", b"new")
        deployment.stop_processes(NODES[0], NODES[4])
        shutil.rmtree(deployment.directory / "data-4")
        deployment.start_node(4)
        wait_until(lambda: deployment.get_nodes()[4]["generation"] == 2, "node 4 is a new member")
        time.sleep(2.5)  # The epoch marks lag by 1 s.
        lose_etcd(deployment, backups={})
        start_nodes(deployment, (0, 1, 2, 4))
        assert_rebuild_keeps_the_write(deployment)


@pytest.mark.parametrize(
    "changes_leader",
    [False, pytest.param(True, marks=mark_known_issue("two former voters count as a pair", is_certain=False))],
)
def test_rebuild_lists_no_group_beside_two_former_voters(changes_leader):
    with Deployment() as deployment:
        start_and_save_snapshot(deployment)
        for node in OUTDATED_NODES:
            replace_stopped_node(deployment, node, node + 3)
        if changes_leader:
            restart_monitors(deployment)
        deployment.restart_node(deployment.run_json("locate", "key")["primary"])
        deployment.put_object("key", b"new")
        lose_etcd(deployment, backups={})
        start_nodes(deployment)
        plan = assert_rebuild_keeps_the_write(deployment)
        assert_promise(plan["groups"] == [], plan)
