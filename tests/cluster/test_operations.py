"""The operator's commands, each on a running cluster, most of them under verified load."""

import collections
import json
import time

import pytest

from cluster.harness import RECOVERY_ACTIONS, wait_until
from cluster.status_codes import CANCELLED, CONDITION_FAILED

GROUP_COUNT = 48


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=8, racks=4, groups=GROUP_COUNT, auto_split="false")


def get_replicas(cluster):
    """Returns the (group, node) pairs of all voters."""
    return {(group, node) for group, row in enumerate(cluster.explain_groups(GROUP_COUNT)) for node in row["voters"]}


def count_forced_moves(replicas, drained_nodes):
    """Returns how many replicas of other nodes must move too, so that each rack gets its share after a drain.

    A rack takes only the drained replicas of groups that it lacks, and the random placement may have too few of those.
    """
    min_replica_count = len(replicas) // (8 - len(drained_nodes))
    drained_groups = {group for group, node in replicas if node in drained_nodes}
    forced_count = 0
    for rack in range(4):
        rack_nodes = {rack, rack + 4} - drained_nodes
        rack_groups = {group for group, node in replicas if node in rack_nodes}
        forced_count += max(0, min_replica_count * len(rack_nodes) - len(rack_groups | drained_groups))
    return forced_count


def wait_until_down(cluster, *nodes):
    wait_until(lambda: not any(cluster.get_nodes()[node]["up"] for node in nodes), f"nodes {nodes} are marked down")


def assert_refused(cluster, *arguments, message):
    result = cluster.run(*arguments, "--json", check=False)
    assert result.returncode != 0
    assert message in json.loads(result.stdout)["error"]
    assert message in result.stderr.decode()


def test_status_locate_and_explain_follow_failures(cluster):
    cluster.wait_until_clean()
    assert b"48 clean, 0 degraded, 0 unavailable" in cluster.run("status").stdout
    location = cluster.run_json("locate", "clip")
    group, (first, second, third) = location["group"], location["voters"]
    assert location["primary"] == first and len({first % 4, second % 4, third % 4}) == 3
    assert f"node {first}: primary, up".encode() in cluster.run("locate", "clip").stdout

    cluster.apply_fault("pause", f"node:{first}")
    assert cluster.run("wait-clean", "--timeout-s", 0, check=False).returncode != 0
    answers = []

    def is_degraded():  # The monitor's new term for the winner may start between two queries.
        answers.append(cluster.run_json("explain", group))
        return answers[-1]["state"] == "degraded"

    wait_until(is_degraded, "the group serves again")
    assert f"node {first}, is down" in answers[-1]["reason"]
    assert f"down     {first}".encode() in cluster.run("status").stdout

    cluster.apply_fault("kill", f"node:{second}")
    wait_until_down(cluster, second)
    explanation = cluster.run_json("explain", group)
    assert (explanation["state"], explanation["absent_voters"]) == ("unavailable", [first, second])
    assert [member["answered"] for member in explanation["members"]] == [False, False, True]
    assert cluster.run_json("status")["unavailable_group_count"] > 0

    cluster.apply_fault("resume", f"node:{first}")
    cluster.apply_fault("restart", f"node:{second}")
    cluster.wait_until_clean()


def test_status_counts_groups_as_serving_right_after_a_rack_failover(cluster):
    cluster.wait_until_clean()
    cluster.apply_fault("kill", "rack:1")
    cluster.run("ls")  # Succeeds only after every group has served.
    assert b" 0 unavailable" in cluster.run("status").stdout


def test_bad_arguments_change_nothing(cluster):
    epoch = cluster.run_json("wait-clean")["epoch"]
    assert_refused(cluster, "drain", "node:8", message="the cluster has no node:8")
    assert_refused(cluster, "drain", "node:1", "3", message="neither node:ID nor rack:NAME")
    assert_refused(cluster, "drain", "rack:0", "rack:1", "rack:2", message="only 2 nodes would remain")
    assert_refused(cluster, "replace", "rack:1", "node:1", message="node 1 would replace itself")
    assert_refused(cluster, "remove", "node:1", message="groups still use these nodes")
    assert_refused(cluster, "declare-lost", "--yes", "node:1", message="node 1 is up")
    assert_refused(cluster, "explain", GROUP_COUNT, message="not one of the 48 groups")
    assert_refused(cluster, "locate", "", message="key size is 0")
    assert cluster.run("throttle", "fast", check=False).returncode != 0
    assert b"not a non-negative" in cluster.run("throttle", "-1", check=False).stderr
    assert cluster.run_json("status")["epoch"] == epoch


@pytest.mark.parametrize("target, nodes", [("node:5", {5}), ("rack:1", {1, 5})])
def test_drain_and_remove(cluster, target, nodes):
    with cluster.run_verified_load():
        before = get_replicas(cluster)
        assert_refused(cluster, "safe-to-destroy", target, message="groups still use these nodes")
        assert set(cluster.run_json("drain", target)["nodes"]) == nodes
        cluster.wait_until_clean()
        after = get_replicas(cluster)
        assert not any(node in nodes for _, node in after)
        replica_counts = collections.Counter(node for _, node in after).values()
        assert max(replica_counts) - min(replica_counts) <= 1
        assert len(after - before) - count_forced_moves(before, nodes) <= 1.2 * sum(node in nodes for _, node in before)
        cluster.run("safe-to-destroy", target)
        assert_refused(cluster, "remove", target, message="stop it first")
        cluster.apply_fault("stop", target)
        wait_until_down(cluster, *nodes)
        cluster.run("remove", target)
        assert set(cluster.get_nodes()) == set(range(8)) - nodes


def test_new_nodes_join_by_themselves(cluster):
    with cluster.run_verified_load():
        before = get_replicas(cluster)
        cluster.start(nodes=12)
        cluster.wait_until_clean()
        moved = get_replicas(cluster) - before
        assert all(node >= 8 for _, node in moved)
        assert {node["target_count"] for node in cluster.get_nodes().values()} == {12}


def test_replace_a_node_and_add_it_again(cluster):
    with cluster.run_verified_load():
        before = get_replicas(cluster)
        cluster.run("maintenance", "on")
        cluster.start(nodes=9)
        assert cluster.run_json("status")["maintenance"] and cluster.get_nodes()[8]["joining"]
        cluster.run("replace", "node:0", "node:8")
        cluster.run("maintenance", "off")
        cluster.wait_until_clean()
        assert get_replicas(cluster) == {(group, 8 if node == 0 else node) for group, node in before}
        cluster.run("add", "node:0")
        cluster.wait_until_clean()
        assert cluster.get_nodes()[0]["target_count"] >= 14


def test_rolling_restart_rack_by_rack(cluster):
    with cluster.run_verified_load():
        incarnations = {node: record["incarnation"] for node, record in cluster.get_nodes().items()}
        cluster.run("maintenance", "on")
        for rack in range(4):
            wait_until(lambda: cluster.run("ok-to-stop", f"rack:{rack}", check=False).returncode == 0, "ok-to-stop")
            cluster.apply_fault("stop", f"rack:{rack}")
            wait_until_down(cluster, rack, rack + 4)
            assert cluster.run("ok-to-stop", f"rack:{(rack + 1) % 4}", check=False).returncode == CONDITION_FAILED
            cluster.apply_fault("restart", f"rack:{rack}")
            cluster.wait_until_clean()
        cluster.run("maintenance", "off")
        for node, record in cluster.get_nodes().items():
            assert record["incarnation"] > incarnations[node] and record["generation"] == 1


def test_throttle_limits_recovery_until_it_is_lifted(cluster):
    with cluster.run_verified_load(preload_objects=4000, sizes=[{"bytes": 4000, "weight": 1}], ops_per_s=50):
        cluster.run("throttle", "50kB")
        cluster.apply_fault("kill", "node:2")
        cluster.apply_fault("wipe", "node:2")
        cluster.apply_fault("restart", "node:2")
        wait_until(lambda: cluster.run_json("status")["recovery_remaining_s"], "an estimate of the recovery time")
        time.sleep(2)
        # The node lacks about 6 MB, which takes 2 minutes at this rate.
        assert cluster.run_json("status")["missing_count"] > 0
        assert b"throttled to 50000 bytes a second" in cluster.run("status").stdout
        cluster.run("throttle", 0)
        cluster.wait_until_clean()


@pytest.mark.parametrize("is_replaced", [False, True], ids=["nodes_stay_down", "nodes_return_empty"])
def test_declare_lost_restarts_groups_from_the_survivor(cluster, is_replaced):
    objects = {f"clip-{index}": f"data {index}".encode() * 100 for index in range(60)}
    for key, data in objects.items():
        cluster.put_object(key, data)
    cluster.wait_until_clean()
    location = cluster.run_json("locate", "clip-0")
    lost_nodes, survivor = location["voters"][:2], location["voters"][2]
    targets = [f"node:{node}" for node in lost_nodes]
    for action in ("kill", "wipe", "restart") if is_replaced else ("kill",):
        for target in targets:
            cluster.apply_fault(action, target)
    if is_replaced:
        wait_until(lambda: "replaced" in cluster.run_json("explain", location["group"])["reason"], "both nodes boot")
        targets = []
    else:
        wait_until_down(cluster, *lost_nodes)

    groups = {group["group"]: group for group in cluster.run_json("declare-lost", "--dry-run", *targets)["groups"]}
    assert groups[location["group"]]["survivor"]["node"] == survivor
    refusal = cluster.run("declare-lost", *targets, stdin=b"no\n", check=False)
    assert refusal.returncode == CANCELLED and b"may be lost" in refusal.stderr
    assert cluster.run_json("explain", location["group"])["state"] == "unavailable"

    cluster.run("declare-lost", *targets, stdin=b"lose data\n")
    cluster.wait_until_clean()
    assert {key: cluster.get_object(key) for key in objects} == objects
    with cluster.run_verified_load():
        for node in lost_nodes:
            cluster.apply_fault("restart", f"node:{node}")
        cluster.wait_until_clean()


def test_declare_lost_reports_a_group_without_any_copy(cluster):
    cluster.put_object("clip", b"old")
    location = cluster.run_json("locate", "clip")
    targets = [f"node:{node}" for node in location["voters"]]
    for target in targets:
        cluster.apply_fault("kill", target)
    wait_until_down(cluster, *location["voters"])
    assert_refused(cluster, "declare-lost", "--yes", *targets[:2], message="may hold the best copy")
    result = cluster.run("declare-lost", "--yes", *targets)
    assert f"group {location['group']}: no copy survives".encode() in result.stderr
    cluster.wait_until_clean()
    assert cluster.run("get", "clip", "-", check=False).returncode == 1
    cluster.put_object("clip", b"new")
    cluster.apply_fault("restart", "all")
    cluster.wait_until_clean()
    assert cluster.get_object("clip") == b"new"


@pytest.mark.parametrize("action", ["kill", "pause", "isolate"])
def test_a_standby_monitor_takes_over(cluster, action):
    with cluster.run_verified_load():
        leader = cluster.run_json("status")["leader_index"]
        cluster.apply_fault(action, "monitor:leader")
        cluster.apply_fault("kill", "node:3")
        wait_until_down(cluster, 3)
        status = cluster.run_json("status")
        assert status["leader_index"] != leader and not status["monitors"][leader]["up"]
        cluster.apply_fault(RECOVERY_ACTIONS[action], f"monitor:{leader}")
        cluster.apply_fault("restart", "node:3")
        cluster.wait_until_clean()
