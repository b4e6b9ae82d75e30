"""The operator's commands count only copies that are durable, whole and on a disk that takes writes."""

import itertools
import os

import pytest

from cluster.full_stores import wait_for_promise
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, drain_before_payloads_move
from promises.test_lost_write import LOST_VALUE, find_segments, get_voters


def is_successful(cluster, *arguments):
    return cluster.run(*arguments, check=False).returncode == 0


@pytest.mark.parametrize("hangs_primary", [False, True])
def test_a_hung_disk_does_not_count_directly_after_a_write(start_cluster, hangs_primary):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    replica, healthy_node = [node for node in row["voters"] if node != row["primary"]]
    cluster.apply_fault("slow-disk", f"node:{row['primary'] if hangs_primary else replica}", sync_delay_ms=60_000)
    # A node reads its injected faults periodically, so the first puts may still be synced.
    for index in range(20):
        cluster.put_object(f"key-{index}", b"value")
        cluster.run("ls")
    assert_promise(not is_successful(cluster, "ok-to-stop", f"node:{healthy_node}"), "ok-to-stop succeeded")
    assert_promise(not is_successful(cluster, "wait-clean", "--timeout-s=2"), "wait-clean succeeded")


def test_ok_to_stop_does_not_count_a_hung_disk_in_an_idle_group(start_cluster):
    cluster = start_cluster(groups=12)
    cluster.wait_until_clean()
    rows = cluster.explain_groups(12)

    def list_cases():
        """The hung node gets a write in a group without the stopped one. A handoff would write to a shared group."""
        for hung_node, stopped_node in itertools.permutations(range(6), 2):
            hung_rows = [row for row in rows if hung_node in row["voters"]]
            shared_rows = [row for row in hung_rows if stopped_node in row["voters"]]
            if 0 < len(shared_rows) < len(hung_rows):
                handoff_count = sum(row["primary"] == hung_node for row in shared_rows)
                yield handoff_count, hung_node, stopped_node, next(row for row in hung_rows if row not in shared_rows)

    _, hung_node, stopped_node, written_row = min(list_cases(), key=lambda case: case[0])
    written_group = written_row["group"]
    key = next(key for key in map(str, itertools.count()) if cluster.run_json("locate", key)["group"] == written_group)
    cluster.apply_fault("slow-disk", f"node:{hung_node}", sync_delay_ms=60_000)

    def write_and_check_slowness():
        cluster.put_object(key, b"value")
        return cluster.get_node_status(hung_node)["slow"]

    wait_until(write_and_check_slowness, "the node is slow")
    assert_promise(not is_successful(cluster, "ok-to-stop", f"node:{stopped_node}"), "ok-to-stop succeeded")


def test_ok_to_stop_does_not_count_a_full_disk(start_cluster):
    cluster = start_cluster(nodes=3, groups=4)
    apply_faults(cluster, "fill-disk", 1)
    cluster.wait_for_node(1, full=True)
    assert_promise(not is_successful(cluster, "ok-to-stop", "node:0"), "ok-to-stop succeeded")
    wait_until(lambda: is_successful(cluster, "ok-to-stop", "node:1"), "the full node itself may stop")


def test_a_drained_node_whose_groups_cannot_move_is_not_clean(start_cluster):
    cluster = start_cluster(groups=8)
    cluster.run("drain", "node:3")
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", 3)
    cluster.wait_for_node(3, up=False)
    cluster.run("replace", "node:0", "node:3")
    assert_promise(not is_successful(cluster, "wait-clean", "--timeout-s=3"), "wait-clean succeeded")
    wait_until(lambda: "node 0 is drained" in cluster.run_json("explain", 0)["reason"], "explain names the node")
    apply_faults(cluster, "restart", 3)
    cluster.wait_until_clean()
    cluster.run("safe-to-destroy", "node:0")


def test_declare_lost_and_status_name_a_group_whose_payloads_are_on_the_lost_nodes(start_cluster):
    cluster = start_cluster(groups=1)
    for index in range(8):
        cluster.put_object(f"key-{index}", os.urandom(1 << 20))
    cluster.wait_until_clean()
    old_nodes = cluster.run_json("locate", "key")["voters"]
    selectors = [f"node:{node}" for node in old_nodes]
    cluster.run("throttle", "10kB")
    drain_before_payloads_move(cluster, *old_nodes)
    wait_until(lambda: set(old_nodes).isdisjoint(cluster.run_json("locate", "key")["voters"]), "only new nodes vote")
    apply_faults(cluster, "kill", *old_nodes)
    for node in old_nodes:
        cluster.wait_for_node(node, up=False)
    groups = cluster.run_json("declare-lost", *selectors, "--dry-run")["groups"]
    assert_promise([(group["group"], group["restarts"]) for group in groups] == [(0, False)], groups)
    wait_until(lambda: b"OBJECTS MAY BE UNREADABLE" in cluster.run("status").stdout, "status reports the group")
    apply_faults(cluster, "restart", *old_nodes)
    wait_until(lambda: cluster.run_json("status")["incomplete_group_count"] == 0, "the payloads have a source again")


def test_json_status_and_explain_count_a_group_as_serving_after_its_takeover(cluster):
    cluster.wait_until_clean()
    group = next(group for group in range(24) if cluster.run_json("explain", group)["primary"] % 3 == 1)
    cluster.apply_fault("kill", "rack:1")
    cluster.run("ls")  # Succeeds only after every group has served.
    assert_promise(cluster.run_json("explain", group)["state"] != "unavailable", "explain")
    assert_promise(cluster.run_json("status")["unavailable_group_count"] == 0, "status")


def test_declare_lost_lists_a_group_whose_other_copy_of_a_write_is_damaged(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"previous")
    cluster.wait_until_clean()
    primary, holder, lagging_node = get_voters(cluster)
    apply_faults(cluster, "kill", lagging_node)
    cluster.put_object("key", LOST_VALUE)
    apply_faults(cluster, "kill", holder, primary)
    segments = find_segments(cluster, holder)
    assert segments
    for path in segments:
        path.write_bytes(path.read_bytes().replace(LOST_VALUE, bytes(len(LOST_VALUE))))
    apply_faults(cluster, "restart", holder, lagging_node)
    cluster.wait_for_node(primary, up=False)
    wait_until(lambda: cluster.run("explain", 0).stdout.count(b"log ends at") == 2, "both survivors answer")
    assert cluster.run("get", "key", "-", "--timeout-s", 2, check=False).returncode != 0
    groups = cluster.run_json("declare-lost", f"node:{primary}", "--dry-run")["groups"]
    assert_promise([group["group"] for group in groups] == [0], groups)


def test_a_former_member_is_not_safe_to_destroy_while_no_voter_is_complete(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, groups=1)
    for index in range(3):
        cluster.put_object(f"key-{index}", os.urandom(3_000_000))
    cluster.wait_until_clean()
    holder = cluster.run_json("locate", "key")["voters"][2]
    apply_faults(cluster, "stop", holder)
    cluster.run("drain", f"node:{holder}")
    cluster.wait_until_clean()
    cluster.run("safe-to-destroy", f"node:{holder}")
    cluster.run("throttle", 1000)  # The disks fail faster than their payloads are copied.
    for node in set(range(4)) - {holder}:
        cluster.replace_disk(node)
        cluster.wait_for_node(node, up=True, generation=2)
        wait_until(lambda: cluster.run("explain", 0).stdout.count(b", following node") == 2, "3 members")
        wait_until(lambda: b"learner" not in cluster.run("locate", "key").stdout, "the promotion")
    wait_until(lambda: cluster.run_json("status")["serving"], "the group serves")
    assert_promise(not is_successful(cluster, "safe-to-destroy", f"node:{holder}", "--timeout-s=2"), "it succeeded")


def test_a_group_whose_second_voter_hangs_is_unavailable(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    _, dead_node, hung_node = get_voters(cluster)
    apply_faults(cluster, "kill", dead_node)
    cluster.apply_fault("slow-disk", f"node:{hung_node}", sync_delay_ms=60_000)
    wait_until(lambda: not is_successful(cluster, "put", "key", os.devnull, "--timeout-s=2"), "a put times out")
    wait_for_promise(lambda: cluster.run_json("status")["unavailable_group_count"] == 1, "it serves", timeout_s=20)
    assert "committed no write" in cluster.run_json("explain", 0)["reason"]
    apply_faults(cluster, "restart", dead_node)
    wait_until(lambda: cluster.run_json("status")["serving"], "the group serves again")
