"""What operators see of nodes, and of each other's commands."""

import getpass
import os
import re
import signal
import time
import urllib.request

import pytest

from cluster.deployment import INITIAL_NODES
from cluster.harness import wait_until


def test_monitors_log_the_caller_arguments_and_outcome(start_cluster):
    cluster = start_cluster(nodes=4)
    cluster.run("drain", "node:3")
    assert cluster.run("remove", "node:0", "--timeout-s=5", check=False).returncode != 0
    cluster.run("locate", "a\nforged line")

    def find_lines(pattern):
        return wait_until(
            lambda: re.findall(pattern, "".join(cluster.read_log(f"monitor-{index}") for index in range(3))), pattern
        )

    caller = rf"admin (\w+): from 127\.[\d.]+:\d+, {getpass.getuser()}\b.* runs \S*kaskade -c \S+ "
    admin = find_lines(caller + "drain node:3\n")[0]
    find_lines(rf'admin {admin}: requests change-membership .*"drained":\[3\]')
    find_lines(rf'admin {admin}: succeeded: {{"epoch":\d+}}')
    find_lines(rf'admin {find_lines(caller + "remove node:0")[0]}: failed: ')
    find_lines(caller + r"locate a\\x0[aA]forged line")


def test_nodes_prints_a_table(start_cluster):
    cluster = start_cluster(nodes=4, groups=12)
    cluster.apply_fault("kill", "node:2")
    wait_until(lambda: not cluster.get_nodes()[2]["up"], "node 2 is down")
    header, *lines = cluster.run("nodes").stdout.decode().splitlines()
    rows = [dict(zip(header.split(), line.split(), strict=True)) for line in lines]
    assert [(row["ID"], row["STATE"]) for row in rows] == [("0", "up"), ("1", "up"), ("2", "down"), ("3", "up")]
    assert sum(int(row["GROUPS"]) for row in rows) == 3 * 12 and sum(int(row["PRIMARIES"]) for row in rows) == 12
    assert all(line.index(row["ADDRESS"]) == header.index("ADDRESS") for line, row in zip(lines, rows))
    assert [node["address"] for node in cluster.run_json("nodes")["nodes"]] == [row["ADDRESS"] for row in rows]


@pytest.mark.parametrize(("action", "is_flapping"), [("stop", False), ("kill", True)])
def test_only_failures_count_as_flapping(start_cluster, action, is_flapping):
    cluster = start_cluster(nodes=4)
    for _ in range(3):
        cluster.apply_fault(action, "node:1")
        cluster.apply_fault("restart", "node:1")
        cluster.wait_until_clean()
    assert cluster.get_nodes()[1]["flapping"] == is_flapping
    assert (b"flapping 1" in cluster.run("status").stdout) == is_flapping


@pytest.mark.long  # A node that loses all its primaries at once loses the next after a probation of 60 s.
def test_status_names_a_node_that_is_frozen_most_of_the_time(start_cluster):
    cluster = start_cluster(nodes=6)
    pid = cluster.get_pid("node-1")

    def freeze_node():
        for _ in range(4):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.2)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.05)
        return re.search(rb"(stalling|flapping) (\d.*)?\b1\b", cluster.run("status").stdout)

    with cluster.run_verified_load():
        print(wait_until(freeze_node, "status names node 1"))


def test_node_exports_latencies(deployment):
    """Every node exports metrics, since a given one may be on probation, and lead no group."""
    deployment.stop_processes(*(f"node-{node}" for node in INITIAL_NODES))
    for node in INITIAL_NODES:
        deployment.start_node(node, f"--metrics-address={deployment.host}:{9200 + node}")
    deployment.wait_until_clean()

    def has_all_observations(node):
        with urllib.request.urlopen(f"http://{deployment.host}:{9200 + node}/metrics") as response:
            samples = dict(re.findall(r"^(\w\S*) (\S+)$", response.read().decode(), re.MULTILINE))
        return all(float(samples[name]) > 0 for name in names)

    names = [f'kaskade_node_request_seconds_sum{{operation="{name}"}}' for name in ("write", "list", "upload_chunk")]
    names += ['kaskade_node_request_seconds_count{operation="read"}', "kaskade_store_sync_seconds_sum"]
    with deployment.run_verified_load(mix={"get": 5, "overwrite": 5, "list": 1}):
        wait_until(lambda: any(map(has_all_observations, INITIAL_NODES)), "one node has observations of each kind")
