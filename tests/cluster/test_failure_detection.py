"""Failure detection and the node process, on real clusters. No test limits a time more tightly than TIMEOUT_S."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from cluster.full_stores import wait_for_promise
from cluster.harness import BINARY, TIMEOUT_S, fetch_metrics, wait_until
from cluster.known_issues import assert_promise
from cluster.processes import has_exited, kill_child, pause_process


def get_down_nodes(cluster):
    return {node_id for node_id, node in cluster.get_nodes().items() if not node["up"]}


def wait_until_down(cluster, expected):
    wait_until(lambda: get_down_nodes(cluster) == expected, f"exactly the nodes {expected} are down")


def run_extra_node(cluster, directory, *arguments):
    address = f"{cluster.get_host()}:10000"
    return cluster.run("node", "--address", address, "--rack", "0", "--data", directory, *arguments, check=False)


@pytest.mark.parametrize(
    "action, options, repair",
    [("pause", {}, "resume"), ("isolate", {"direction": "in"}, "heal"), ("isolate", {"direction": "out"}, "heal")],
)
def test_idle_silent_node_stays_down_until_it_is_repaired(shared, action, options, repair):
    incarnation = shared.get_nodes()[1]["incarnation"]
    shared.apply_fault(action, "node:1", **options)
    wait_until_down(shared, {1})
    flap_count = shared.get_nodes()[1]["flap_count"]
    time.sleep(2)
    node = shared.get_nodes()[1]
    assert (node["up"], node["flap_count"]) == (False, flap_count)
    shared.apply_fault(repair, "node:1")
    wait_until_down(shared, set())
    assert shared.get_nodes()[1]["incarnation"] == incarnation


def test_killed_node_is_judged_crashed_and_leaves_no_process(shared):
    pid = shared.get_pid("node-2")
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    shared.apply_fault("kill", "node:2")
    wait_until_down(shared, {2})
    assert any("node 2 is crashed" in path.read_text() for path in shared.directory.glob("monitor-*/log"))
    wait_until(lambda: all(map(has_exited, children)), "the node's child process exits")
    shared.apply_fault("restart", "node:2")
    wait_until_down(shared, set())


def test_false_accusations_mark_no_node_down(cluster):
    cluster.apply_fault("accuse-peers", "node:1")
    wait_until(lambda: "accusing" in cluster.read_log("node-1"), "node 1 accuses its peers")
    time.sleep(2)
    assert all(node["up"] and node["flap_count"] == 0 for node in cluster.get_nodes().values())


def test_resumed_monitors_mark_no_node_down(cluster):
    for action in ("pause", "resume"):
        for index in range(3):
            os.kill(cluster.get_pid(f"monitor-{index}"), signal.SIGSTOP if action == "pause" else signal.SIGCONT)
        time.sleep(3)  # Longer than the heartbeat timeout.
    assert [node["flap_count"] for node in cluster.get_nodes().values()] == [0] * 6


def test_two_of_three_nodes_go_silent(start_cluster):
    cluster = start_cluster(nodes=3)
    for target in ("node:0", "node:1"):
        cluster.apply_fault("pause", target)
    wait_until_down(cluster, {0, 1})
    cluster.apply_fault("resume", "node:1")
    cluster.put_object("key", b"value")
    wait_until_down(cluster, {0})


def test_slow_disk_loses_its_primaries_and_stays_up(cluster):
    with cluster.run_verified_load():
        cluster.apply_fault("slow-disk", "node:3", sync_delay_ms=2000)
        wait_until(lambda: cluster.get_nodes()[3]["slow"], "node 3 is slow")
        wait_until(lambda: cluster.get_nodes()[3]["primary_count"] == 0, "node 3 leads no group")
        assert cluster.get_nodes()[3]["up"]
        cluster.apply_fault("slow-disk", "node:3", sync_delay_ms=1)


def test_noisy_node_hands_off_its_primaries_and_stays_up(cluster):
    with cluster.run_verified_load():
        cluster.apply_fault("steal-cpu", "node:3", steal_percent=50, pause_ms=60)
        wait_until(lambda: cluster.get_nodes()[3]["primary_count"] == 0, "node 3 leads no group")
        assert cluster.get_nodes()[3]["up"]
        cluster.apply_fault("heal", "node:3")


def test_stopping_node_is_marked_down_before_it_exits(cluster):
    pid = cluster.get_pid("node-4")
    with cluster.run_verified_load():
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: has_exited(pid), "node 4 exits")
    assert "marked down" in cluster.read_log("node-4")
    assert cluster.get_nodes()[4]["primary_count"] == 0


def test_second_process_cannot_take_the_id_of_a_running_node(shared, tmp_path):
    before = shared.get_nodes()[0]
    result = run_extra_node(shared, tmp_path / "data", "--id", "0")
    assert result.returncode != 0 and b"refuse node 0" in result.stderr
    after = shared.get_nodes()[0]
    assert (after["incarnation"], after["generation"]) == (before["incarnation"], before["generation"])


def test_data_directory_in_use_is_refused(shared):
    result = run_extra_node(shared, shared.directory / "node-0/data", "--id", "0")
    assert result.returncode != 0 and b"in use" in result.stderr


def test_node_serves_metrics(cluster, tmp_path):
    host = cluster.get_host()
    arguments = ["--id=6", f"--address={host}:10000", "--rack=0", f"--data={tmp_path}/data"]
    command = [BINARY, "-c", cluster.config_path, "node", *arguments, f"--metrics-address={host}:10001"]

    def read_metrics_once_up():
        with contextlib.suppress(OSError):
            lines = fetch_metrics(f"{host}:10001").splitlines()
            return lines if "kaskade_node_up 1" in lines else None
        return None

    process = subprocess.Popen(command)
    try:
        lines: list[str] = wait_until(read_metrics_once_up, "node 6 is up")
        names = {line.split()[0] for line in lines}
        assert {"kaskade_store_used_bytes", "kaskade_node_peering_commit_seconds_total"} <= names
        process.terminate()
        assert process.wait(TIMEOUT_S) == 0
    finally:
        kill_child(process)


def test_status_names_the_nodes_if_all_go_silent_at_once(start_cluster):
    """No witness is left, so the map keeps them up: they may be serving clients, and only be cut off from monitors."""
    cluster = start_cluster(nodes=3, groups=6)
    cluster.wait_until_clean()
    for node in range(3):
        pause_process(cluster.get_pid(f"node-{node}"))

    def are_all_silent():
        return all(node.get("silent") for node in cluster.get_nodes().values())

    wait_for_promise(are_all_silent, "status names no silent node", timeout_s=30)
    status = cluster.run_json("status")
    assert_promise(not status["clean"] and status["unavailable_group_count"] == 6, status)
    assert b"silent   0-2" in cluster.run("status").stdout
    assert "no monitor hears its primary" in cluster.run_json("explain", 0)["reason"]
    for node in range(3):
        os.kill(cluster.get_pid(f"node-{node}"), signal.SIGCONT)
    cluster.wait_until_clean()
    assert not any(node["silent"] for node in cluster.get_nodes().values())
