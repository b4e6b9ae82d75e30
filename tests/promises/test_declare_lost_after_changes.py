"""The cluster changes while `declare-lost` inspects it, or waits for its confirmation."""

import os
import signal
import time
from subprocess import PIPE

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, get_missing_counts, send_signal


def pause_nodes(cluster, *nodes):
    send_signal(cluster, signal.SIGSTOP, *nodes)
    for node in nodes:
        cluster.wait_for_node(node, up=False)


@pytest.mark.parametrize("has_served", [False, True])
def test_declare_lost_refuses_a_plan_from_before_the_group_served_again(start_cluster, has_served):
    cluster = start_cluster(nodes=7, racks=7, groups=1)
    cluster.put_object("clip", b"old")
    cluster.wait_until_clean()
    cluster.run("maintenance", "on")  # The group gets no stand-in, however long the steps take.
    *named_nodes, survivor = cluster.run_json("locate", "clip")["voters"]
    pause_nodes(cluster, *named_nodes)
    selectors = [f"node:{node}" for node in named_nodes]
    with cluster.start_command("declare-lost", *selectors, stdin=PIPE, stdout=PIPE, stderr=PIPE, bufsize=0) as command:
        assert b"1 groups cannot recover" in command.stderr.readline()
        if has_served:
            send_signal(cluster, signal.SIGCONT, *named_nodes)
            for node in named_nodes:
                cluster.wait_for_node(node, up=True)
            cluster.wait_until_clean()
            pause_nodes(cluster, survivor)
            cluster.put_object("clip", b"new")
            pause_nodes(cluster, *named_nodes)
            send_signal(cluster, signal.SIGCONT, survivor)
            cluster.wait_for_node(survivor, up=True)
        output, error = command.communicate(b"lose data\n")
    send_signal(cluster, signal.SIGCONT, *named_nodes)
    value = cluster.get_object("clip")
    assert_promise(value == (b"new" if has_served else b"old"), (value, command.returncode, output, error))


def test_declare_lost_refuses_a_plan_from_before_a_named_node_was_up(start_cluster):
    """One node returns and fails again while the survivor stays the primary, so the group's row does not change."""
    cluster = start_cluster(nodes=7, racks=7, groups=1)
    cluster.put_object("clip", b"old")
    cluster.wait_until_clean()
    cluster.run("maintenance", "on")
    *named_nodes, _ = cluster.run_json("locate", "clip")["voters"]
    pause_nodes(cluster, *named_nodes)
    selectors = [f"node:{node}" for node in named_nodes]
    returning_node = named_nodes[1]
    with cluster.start_command("declare-lost", *selectors, stdin=PIPE, stdout=PIPE, stderr=PIPE, bufsize=0) as command:
        assert b"1 groups cannot recover" in command.stderr.readline()
        send_signal(cluster, signal.SIGCONT, returning_node)
        cluster.wait_for_node(returning_node, up=True)
        pause_nodes(cluster, returning_node)
        _, error = command.communicate(b"lose data\n")
    send_signal(cluster, signal.SIGCONT, *named_nodes)
    assert command.returncode != 0 and f"node {returning_node} has been up".encode() in error, error
    assert cluster.get_object("clip") == b"old"


@pytest.mark.parametrize("has_silent_node", [False, True])
def test_declare_lost_reports_no_outdated_assessment(start_cluster, has_silent_node):
    """No node is left to report the others, so the command reads a map in which all have their former stores."""
    cluster = start_cluster(nodes=5, racks=5, groups=12)
    cluster.wait_until_clean()
    nodes = range(5)
    send_signal(cluster, signal.SIGSTOP, *nodes)
    apply_faults(cluster, "kill", *nodes)
    apply_faults(cluster, "wipe", 0, 1)
    timeout_s = 10 if has_silent_node else 60
    with cluster.start_command("declare-lost", "--yes", "--timeout-s", timeout_s, stdout=PIPE, stderr=PIPE) as command:
        time.sleep(1)  # Lets the command read the map. No output shows that it has.
        apply_faults(cluster, "restart", *(nodes[:-1] if has_silent_node else nodes))
        output, error = command.communicate()
    assert_promise(command.returncode != 0 or b" 0 groups cannot recover" not in output, (output, error))


def test_declare_lost_refuses_a_plan_from_before_the_loss_of_a_payload(start_cluster):
    cluster = start_cluster(nodes=5, racks=5, groups=1)
    cluster.put_object("clip", os.urandom(2_000_000))
    cluster.wait_until_clean()
    survivor, *named_nodes = cluster.run_json("locate", "clip")["voters"]
    pause_nodes(cluster, *named_nodes)
    selectors = [f"node:{node}" for node in named_nodes]
    with cluster.start_command("declare-lost", *selectors, stdin=PIPE, stdout=PIPE, stderr=PIPE, bufsize=0) as command:
        assert b"1 groups cannot recover" in command.stderr.readline()
        (blob_path,) = cluster.directory.glob(f"node-{survivor}/data/blobs/[0-9]*/*")
        blob_path.unlink()
        wait_until(lambda: get_missing_counts(cluster, 0).get(survivor), "the survivor lacks the payload")
        _, error = command.communicate(b"lose data\n")
    assert_promise(b"the surviving copies have changed" in error, (command.returncode, error))
