"""`declare-lost` gives up no copy that survives."""

import json
import shutil
import signal
import time
from subprocess import PIPE

import pytest

from cluster.harness import wait_until
from promises.faults import apply_faults, apply_monitor_faults, send_signal


def test_declare_lost_finds_the_copy_of_a_node_that_is_starting(start_cluster):
    """The paused monitors miss the survivor's crash, so the map shows it as up before it has registered again."""
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("clip", b"acknowledged")
    cluster.wait_until_clean()
    *wiped_nodes, survivor = cluster.run_json("locate", "clip")["voters"]
    for _ in range(15):
        apply_monitor_faults(cluster, "pause")
        apply_faults(cluster, "kill", *wiped_nodes, survivor)
        apply_faults(cluster, "wipe", *wiped_nodes)
        apply_monitor_faults(cluster, "resume")
        apply_faults(cluster, "restart", *wiped_nodes, survivor)
        for _ in range(10):
            result = cluster.run("declare-lost", "--dry-run", "--json", check=False)
            groups = json.loads(result.stdout)["groups"] if result.returncode == 0 else []
            assert all(group["survivor"] for group in groups), f"node {survivor} has a copy of each of {groups}"
    wait_until(lambda: b"1 groups restart" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")
    assert cluster.get_object("clip") == b"acknowledged"


@pytest.mark.parametrize("has_booted", [False, True])
def test_declare_lost_refuses_a_plan_from_before_the_return_of_a_copy(start_cluster, has_booted):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("clip", b"acknowledged")
    cluster.wait_until_clean()
    survivor = cluster.run_json("locate", "clip")["voters"][1]
    data_directory, saved_directory = (cluster.directory / f"node-{survivor}" / name for name in ("data", "saved"))

    def restart_survivor():
        apply_faults(cluster, "restart", survivor)
        cluster.wait_for_node(survivor, generation=3, up=True)

    apply_faults(cluster, "kill", 0, 1, 2)
    shutil.copytree(data_directory, saved_directory)
    apply_faults(cluster, "wipe", 0, 1, 2)
    apply_faults(cluster, "restart", 0, 1, 2)
    for node in range(3):
        cluster.wait_for_node(node, generation=2, up=True)
    wait_until(lambda: b"no copy survives" in cluster.run("declare-lost", "--dry-run", check=False).stdout, "a plan")
    with cluster.start_command("declare-lost", stdin=PIPE, stdout=PIPE, stderr=PIPE, bufsize=0) as command:
        assert b"1 of them have no copy left" in command.stderr.readline()
        apply_faults(cluster, "kill", survivor)
        shutil.rmtree(data_directory)
        saved_directory.rename(data_directory)
        cluster.wait_for_node(survivor, up=False)
        if has_booted:
            restart_survivor()
        cause = "the surviving copies have changed" if has_booted else f"node {survivor} does not answer"
        assert f"nothing was changed: {cause}" in command.communicate(b"lose data\n")[1].decode()
        assert command.returncode != 0
    if not has_booted:
        restart_survivor()
    wait_until(lambda: b"1 groups restart" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")
    assert cluster.get_object("clip") == b"acknowledged"


def test_declare_lost_assesses_the_nodes_that_boot_during_its_inspection(start_cluster):
    """No node is left to report the others, so the command reads a map in which all three have their former stores."""
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("clip", b"acknowledged")
    cluster.wait_until_clean()
    send_signal(cluster, signal.SIGSTOP, 0, 1, 2)
    apply_faults(cluster, "kill", 0, 1, 2)
    apply_faults(cluster, "wipe", 1, 2)
    with cluster.start_command("declare-lost", "--yes", "--timeout-s", "60", stdout=PIPE, stderr=PIPE) as command:
        time.sleep(1)
        cluster.apply_fault("restart", "all")
        output, error = command.communicate()
    assert command.returncode == 0 and b"1 groups restart" in output, (output, error)
    assert cluster.get_object("clip") == b"acknowledged"


def test_declare_lost_accepts_new_targets_after_the_plan(start_cluster):
    cluster = start_cluster(nodes=5, racks=5, groups=1)
    cluster.put_object("clip", b"acknowledged")
    cluster.wait_until_clean()
    lost_nodes = cluster.run_json("locate", "clip")["voters"][:2]
    send_signal(cluster, signal.SIGSTOP, *lost_nodes)
    apply_faults(cluster, "kill", *lost_nodes)
    for node in lost_nodes:
        cluster.wait_for_node(node, up=False)
    selectors = [f"node:{node}" for node in lost_nodes]
    with cluster.start_command("declare-lost", *selectors, stdin=PIPE, stdout=PIPE, stderr=PIPE, bufsize=0) as command:
        assert b"1 groups cannot recover" in command.stderr.readline()
        cluster.run("drain", *selectors)
        wait_until(lambda: not set(lost_nodes) & set(cluster.run_json("locate", "clip")["targets"]), "new targets")
        output, error = command.communicate(b"lose data\n")
    assert command.returncode == 0 and b"1 groups restart" in output, (output, error)
    assert cluster.get_object("clip") == b"acknowledged"
