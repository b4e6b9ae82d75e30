"""A former member keeps its copy until the voters confirm theirs, and `declare-lost` restarts a group from it."""

import contextlib
import os

import pytest

from cluster.full_stores import wait_for_promise
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, apply_monitor_faults
from promises.stores import list_segments


def put_objects(cluster, count, size):
    objects = {f"key-{index}": os.urandom(size) for index in range(count)}
    for key, data in objects.items():
        cluster.put_object(key, data)
    cluster.wait_until_clean()
    return objects


def assert_readable(cluster, objects):
    for key, data in objects.items():
        assert_promise(cluster.run("get", key, "-", check=False).stdout == data, f"{key} is lost")


def move_group_from_dead_voter(cluster):
    """Returns that voter."""
    former_voter = cluster.run_json("locate", "key")["voters"][2]
    apply_faults(cluster, "kill", former_voter)
    cluster.run("drain", f"node:{former_voter}")
    wait_until(lambda: cluster.run("safe-to-destroy", f"node:{former_voter}", check=False).returncode == 0, "the move")
    return former_voter


@pytest.fixture
def moved_group(start_cluster):
    """Returns a cluster, the objects of its group, and a stopped node from which that group has moved."""
    cluster = start_cluster(groups=1)
    objects = put_objects(cluster, 3, 200_000)
    return cluster, objects, move_group_from_dead_voter(cluster)


def test_a_returning_node_keeps_the_last_copy(moved_group):
    cluster, objects, former_voter = moved_group
    voters = cluster.run_json("locate", "key")["voters"]
    apply_faults(cluster, "kill", *voters)
    for node in voters:
        cluster.wait_for_node(node, up=False)
    command = ("declare-lost", *(f"node:{node}" for node in voters), "--yes")
    result = cluster.run(*command, check=False)
    assert_promise(f"node {former_voter} is down".encode() in result.stderr, "the group restarted empty beside a copy")
    result = cluster.run("remove", f"node:{former_voter}", check=False)
    assert_promise(result.returncode != 0, "the node with the last copy was removed")
    apply_faults(cluster, "restart", former_voter)
    cluster.wait_for_node(former_voter, up=True)
    result = cluster.run("safe-to-destroy", f"node:{former_voter}", "--timeout-s=2", check=False)
    assert_promise(result.returncode != 0, "the last copy is safe to destroy")
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0, "declare-lost succeeds")
    assert_readable(cluster, objects)


def test_restored_nodes_keep_the_groups_that_moved_after_their_backup(start_cluster):
    cluster = start_cluster(groups=16)
    objects = put_objects(cluster, 40, 100)
    apply_faults(cluster, "stop", *range(6))
    apply_faults(cluster, "snapshot", *range(6))
    cluster.apply_fault("restart", "all")
    cluster.run("drain", "node:0", "node:1", "node:2")
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", *range(6))
    apply_faults(cluster, "rollback", *range(6))
    cluster.apply_fault("restart", "all")
    for node in range(6):
        cluster.wait_for_node(node, up=True, generation=2)
    wait_until(lambda: cluster.run("declare-lost", "--yes", check=False).returncode == 0, "declare-lost succeeds")
    cluster.wait_until_clean()
    assert_readable(cluster, objects)


def replace_disks_without_payloads(cluster, nodes):
    """Makes each of `nodes` a voter that lacks payloads. A low throttle remains."""
    cluster.run("throttle", 1000)  # The disks fail faster than their payloads are copied.
    for node in nodes:
        cluster.replace_disk(node)
        cluster.wait_for_node(node, up=True, generation=2)
        wait_until(lambda: b"learner" not in cluster.run("locate", "key").stdout, "the promotion")
        wait_until(lambda: cluster.run("explain", 0).stdout.count(b", following node") == 2, "3 voters")
    assert cluster.run("wait-clean", "--timeout-s=1", check=False).returncode != 0, "the voters have every payload"


def leave_payloads_on_former_member(cluster, restarts_member=True):
    """Returns that member, which runs if `restarts_member`. A low throttle remains."""
    former_voter = move_group_from_dead_voter(cluster)
    replace_disks_without_payloads(cluster, cluster.run_json("locate", "key")["voters"])
    if restarts_member:
        apply_faults(cluster, "restart", former_voter)
        cluster.wait_for_node(former_voter, up=True)
    return former_voter


def test_a_serving_group_pulls_its_last_payloads_from_a_returning_node(start_cluster):
    cluster = start_cluster(groups=1)
    objects = put_objects(cluster, 3, 200_000)
    leave_payloads_on_former_member(cluster)
    assert_readable(cluster, objects)  # The throttle still keeps the primary from pulling them.
    cluster.run("throttle", 0)
    assert_promise(cluster.run("wait-clean", "--timeout-s=20", check=False).returncode == 0, "payloads are missing")
    assert_readable(cluster, objects)


def test_followers_of_a_full_primary_pull_the_last_payloads_from_a_returning_node(start_cluster):
    cluster = start_cluster(groups=1)
    objects = put_objects(cluster, 3, 200_000)
    leave_payloads_on_former_member(cluster)
    row = cluster.run_json("locate", "key")
    followers = set(row["voters"]) - {row["primary"]}
    # The monitors replace a full primary only by a voter with space.
    apply_faults(cluster, "fill-disk", *(set(range(6)) - {row["primary"]}))
    for node in followers:
        cluster.wait_for_node(node, full=True)
    apply_faults(cluster, "fill-disk", row["primary"])
    cluster.wait_for_node(row["primary"], full=True)
    cluster.run("throttle", 0)
    apply_monitor_faults(cluster, "kill")
    apply_faults(cluster, "heal", *followers)

    def holds_objects(node):
        with contextlib.suppress(FileNotFoundError):
            paths = [*list_segments(cluster, node), *cluster.directory.glob(f"node-{node}/data/blobs/*/*")]
            content = b"".join(path.read_bytes() for path in paths)
            return all(data in content for data in objects.values())

    wait_for_promise(lambda: all(map(holds_objects, followers)), "the payloads have one copy", timeout_s=20)
