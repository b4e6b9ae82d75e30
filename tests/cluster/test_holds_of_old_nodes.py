"""P4, P13, P53: all monitors restart beside nodes of 0244dab, and some groups have no 2 voters that report."""

import shutil
import signal
import time

import pytest

from cluster.deployment import MONITORS, NODES
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.releases import requires_release
from cluster.test_lost_term_in_upgrade import MixedDeployment

pytestmark = requires_release


def find_key(deployment, voters):
    keys = (f"key-{index}" for index in range(200))
    return next((key for key in keys if set(deployment.run_json("locate", key)["voters"]) == voters), None)


def place_groups_again(deployment):
    deployment.stop_processes(*MONITORS, *NODES, signal_number=signal.SIGKILL)
    deployment.replace_etcd(restores_snapshot=False)
    for path in deployment.directory.glob("monitor-*.map"):
        path.unlink()
    for path in deployment.directory.glob("data-*"):
        shutil.rmtree(path)
    deployment.start_servers()
    deployment.wait_until_clean()


def start_with_object(deployment, voters):
    """Returns the key of an object whose group has `voters`. The placement is random, and may have no such group."""
    deployment.start_new_cluster(group_count=48)
    while (key := find_key(deployment, voters)) is None:
        place_groups_again(deployment)
    deployment.wait_for_backups()
    deployment.put_object(key, b"value")
    deployment.wait_until_clean()
    return key


def wait_for_unreported_nodes(deployment, nodes):
    wait_until(lambda: deployment.run_json("status")["unreported_nodes"] == nodes, f"only {nodes} have not reported")


def assert_object_is_readable(deployment, key):
    result = deployment.run("get", key, "-", "--timeout-s", 15, check=False)
    assert_promise(result.stdout == b"value", (result.stderr, deployment.run("status").stdout))


def test_the_return_of_a_voter_does_not_stop_its_group(network, select_release):
    absent_nodes = [0, 1]
    with MixedDeployment(network, select_release) as deployment:
        key = start_with_object(deployment, voters={2, 3, 4})
        incarnation = deployment.get_node_status(2)["incarnation"]
        failed_nodes = (NODES[node] for node in (*absent_nodes, 2))
        deployment.stop_processes(*MONITORS, *failed_nodes, signal_number=signal.SIGKILL)
        deployment.start_monitors()
        deployment.start_node(2)
        wait_for_unreported_nodes(deployment, absent_nodes)
        wait_until(lambda: deployment.get_node_status(2)["incarnation"] > incarnation, "node 2 has booted")
        result = deployment.run("put", key, "-", "--timeout-s", 15, stdin=b"new", check=False)
        assert_promise(result.returncode == 0, (result.stderr, deployment.run("status").stdout))


def test_declare_lost_restarts_the_groups_that_it_lists(network, select_release):
    with MixedDeployment(network, select_release) as deployment:
        key = start_with_object(deployment, voters={0, 1, 5})
        deployment.stop_processes(*MONITORS, "node-0", "node-1", signal_number=signal.SIGKILL)
        deployment.start_monitors()
        wait_for_unreported_nodes(deployment, [0, 1])
        deployment.start_node(0)
        wait_for_unreported_nodes(deployment, [1])
        deployment.stop_processes("node-0", signal_number=signal.SIGKILL)
        for node in (0, 1):
            deployment.wait_for_node(node, up=False)
        deployment.run("declare-lost", "node:0", "node:1", "--yes")
        assert_object_is_readable(deployment, key)


def test_declare_lost_restarts_a_group_with_a_replaced_disk(network, select_release):
    absent_nodes = [1, 2]
    with MixedDeployment(network, select_release) as deployment:
        key = start_with_object(deployment, voters={0, 1, 5})
        failed_nodes = (NODES[node] for node in (0, *absent_nodes))
        deployment.stop_processes(*MONITORS, *failed_nodes, signal_number=signal.SIGKILL)
        shutil.rmtree(deployment.directory / "data-0")
        deployment.start_monitors()
        deployment.start_node(0)
        wait_for_unreported_nodes(deployment, absent_nodes)
        for node in absent_nodes:
            deployment.wait_for_node(node, up=False)
        time.sleep(3)  # Two eras pass, if they can.
        deployment.run("declare-lost", *(f"node:{node}" for node in absent_nodes), "--yes")
        assert_object_is_readable(deployment, key)


@pytest.mark.parametrize("command", [("trust-disks",), ("declare-lost", "node:0", "node:1")])
def test_a_command_ends_the_holds_of_running_old_nodes(network, select_release, command):
    with MixedDeployment(network, select_release) as deployment:
        key = start_with_object(deployment, voters={2, 3, 4})
        deployment.stop_processes(*MONITORS, "node-2", signal_number=signal.SIGKILL)
        deployment.start_monitors()
        wait_for_unreported_nodes(deployment, [2])
        # No group is held for these two, so their groups have no pair that must record an era.
        deployment.stop_processes("node-0", "node-1", signal_number=signal.SIGKILL)
        for node in (0, 1):
            deployment.wait_for_node(node, up=False)
        deployment.start_node(2)
        wait_until(lambda: 3 in deployment.run_json("status")["held_old_nodes"], "groups are held for node 3")
        assert b"are upgraded from 0244dab" in deployment.run("status").stdout
        deployment.run(*command, "--yes", "--timeout-s", 10)
        if command == ("trust-disks",):
            assert deployment.run_json("status")["held_group_count"] == 0
        assert_object_is_readable(deployment, key)
        wait_until(lambda: deployment.run_json("status")["held_group_count"] == 0, "no group is held")


@mark_known_issue("primaries of 0244dab do not report their own wait", is_certain=False)
def test_trust_disks_releases_a_group_with_two_restarted_voters(network, select_release):
    with MixedDeployment(network, select_release) as deployment:
        deployment.create(group_count=16, node_count=3)
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(3):
            deployment.start_node(node)
        deployment.wait_until_clean()
        deployment.stop_processes("node-1", signal_number=signal.SIGKILL)
        deployment.wait_for_node(1, up=False)
        deployment.put_object("key", b"value")
        time.sleep(5)  # Node 0 records node 2 as its partner after 1 to 2 s (rule A6 of 0244dab).
        deployment.stop_processes("node-0", "node-2", signal_number=signal.SIGKILL)
        incarnations = {node: deployment.get_node_status(node)["incarnation"] for node in (0, 1)}
        for node, incarnation in incarnations.items():
            deployment.start_node(node)
            wait_until(lambda: deployment.get_node_status(node)["incarnation"] > incarnation, f"node {node} has booted")
        deployment.wait_for_node(2, up=False)
        deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
        deployment.start_monitors()
        wait_for_unreported_nodes(deployment, [2])
        deployment.run("trust-disks", "--yes", "--timeout-s", 10, check=False)
        assert_object_is_readable(deployment, "key")
