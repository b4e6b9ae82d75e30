"""Node 1 has the only payloads of a group: the other voters have its entries, but are still pulling the payloads."""

import json
import os
import re
import shutil

import pytest

from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import pause_process
from cluster.restores import kill_nodes, list_endangered_groups, replace_etcd_and_wait, start_three_nodes

OBJECT_COUNT = 8


def put_objects_and_throttle_recovery(deployment):
    for index in range(OBJECT_COUNT):
        deployment.put_object(f"key-{index}", os.urandom(1 << 20))
    deployment.run("throttle", "10kB")


def wait_until_voter_lacks_payloads(deployment, node):
    def lacks_payloads():
        members = deployment.run_json("explain", 0)["members"]
        is_pulling = any(member["node"] == node and member.get("missing_count", 0) > 1 for member in members)
        return is_pulling and f"node {node}: learner" not in deployment.run("explain", 0).stdout.decode()

    wait_until(lacks_payloads, f"node {node} votes without its payloads")


def replace_disks(deployment, nodes):
    for node in nodes:
        kill_nodes(deployment, node)
        shutil.rmtree(deployment.directory / f"data-{node}")
        deployment.start_node(node)
        wait_until_voter_lacks_payloads(deployment, node)


@pytest.fixture
def one_group():
    with Deployment() as deployment:
        start_three_nodes(deployment)
        put_objects_and_throttle_recovery(deployment)
        yield deployment


@pytest.mark.parametrize("restarts_survivors", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("replaced_nodes", [[0], [0, 2]], ids=["one_disk", "two_disks"])
def test_a_loss_lists_the_group_only_if_no_survivor_has_its_payloads(one_group, replaced_nodes, restarts_survivors):
    replace_disks(one_group, replaced_nodes)
    replace_etcd_and_wait(one_group)
    kill_nodes(one_group, 1)
    if restarts_survivors:
        kill_nodes(one_group, 0, 2)
        for node in (0, 2):
            one_group.start_node(node)
    groups = list_endangered_groups(one_group, 1)
    assert_promise(groups == ([] if replaced_nodes == [0] else [0]), groups)


def assert_loss_of_node_1_is_not_called_safe(deployment):
    result = deployment.run("declare-lost", "node:1", "--dry-run", "--json", "--timeout-s", 3, check=False)
    is_named = re.search(rb"nodes? 0", result.stderr)
    assert_promise(is_named if result.returncode else json.loads(result.stdout)["groups"], result)


def test_declare_lost_does_not_take_absent_voters_for_complete(one_group):
    replace_disks(one_group, [0, 2])
    kill_nodes(one_group, 1)
    one_group.wait_for_node(1, up=False)
    assert [group["group"] for group in one_group.run_json("declare-lost", "node:1", "--dry-run")["groups"]] == [0]
    for node in (0, 2):
        pause_process(one_group.processes[f"node-{node}"].pid)
    assert_loss_of_node_1_is_not_called_safe(one_group)
    kill_nodes(one_group, 0, 2)
    one_group.wait_for_node(0, up=False)
    assert_loss_of_node_1_is_not_called_safe(one_group)


def test_a_loss_lists_a_group_of_which_no_running_node_has_a_copy(one_group):
    kill_nodes(one_group, 0, 1, 2)
    for node in (0, 2):
        shutil.rmtree(one_group.directory / f"data-{node}")
    for node in range(3):
        one_group.start_node(node)
    for node in range(3):
        one_group.wait_for_node(node, up=True, generation=1 if node == 1 else 2)
    wait_until(lambda: one_group.run("explain", 0).stdout.count(b"does not answer") == 0, "all nodes have their map")
    replace_etcd_and_wait(one_group)
    kill_nodes(one_group, 1)
    groups = list_endangered_groups(one_group, 1)
    assert_promise(groups == [0], groups)


def leave_last_payloads_on_former_member(one_group):
    one_group.run("throttle", 0)
    one_group.wait_until_clean()
    one_group.start_node(4)
    wait_until(lambda: 4 in one_group.get_nodes(), "node 4 registers")
    one_group.stop_processes("node-1")
    one_group.run("replace", "node:1", "node:4")
    one_group.wait_until_clean()
    one_group.run("throttle", "10kB")
    replace_disks(one_group, [0, 2, 4])


def test_ok_to_stop_refuses_a_former_member_with_the_last_payloads(one_group):
    leave_last_payloads_on_former_member(one_group)
    one_group.start_node(1)
    one_group.wait_for_node(1, up=True)
    one_group.get_object("key-7")
    result = one_group.run("ok-to-stop", "node:1", check=False)
    assert_promise(b"fewer than 2 complete live voters" in result.stderr, result)


def test_a_loss_lists_a_group_whose_last_payloads_are_on_a_former_member(one_group):
    leave_last_payloads_on_former_member(one_group)
    assert_promise(one_group.run_json("declare-lost", "node:1", "--dry-run")["groups"], "declare-lost lists nothing")
    replace_etcd_and_wait(one_group)
    groups = list_endangered_groups(one_group, 1)
    assert_promise(groups == [0], groups)
