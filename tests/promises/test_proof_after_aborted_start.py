"""P4, rule O: a start that ends before the node has registered must not void the proof of its intact disk."""

import re
import socket
import time

import pytest

from cluster.harness import run_kaskade, wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, apply_monitor_faults, override_witness_quorum


def stop_before_registration(cluster, delay_s=0):
    """Requires that no monitor can register the node."""
    apply_faults(cluster, "restart", 0)
    wait_until(lambda: cluster.read_log("node-0").count("listening on") == 2, "node 0 listens")
    time.sleep(delay_s)
    apply_faults(cluster, "stop", 0)


def stop_during_registration(cluster):
    cluster.apply_fault("restart", "monitor:0")  # One member of etcd has no quorum.
    stop_before_registration(cluster, delay_s=2)  # The node reaches that monitor meanwhile.


def start_with_address_in_use(cluster, node=0, start_count=1):
    name = f"node-{node}"
    host, port = re.findall(r"listening on ([\d.]+):(\d+)", cluster.read_log(name))[0]
    with socket.create_server((host, int(port))):
        for _ in range(start_count):
            run_kaskade("cluster", "fault", cluster.directory, "restart", f"node:{node}", check=False)
            wait_until(lambda: not cluster.is_running(name), f"node {node} exits")
    assert cluster.read_log(name).count("Address already in use") == start_count


@pytest.mark.parametrize(
    "abort_start",
    [
        None,
        stop_before_registration,
        start_with_address_in_use,
        stop_during_registration,
    ],
)
def test_two_voters_serve_after_an_aborted_start(start_cluster, abort_start):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    apply_monitor_faults(cluster, "stop")
    apply_faults(cluster, "stop", 0, 1, 2)
    if abort_start:
        abort_start(cluster)
    for monitor in range(3):
        cluster.apply_fault("restart", f"monitor:{monitor}")
    apply_faults(cluster, "restart", 0, 1)
    for node, is_up in enumerate((True, True, False)):
        cluster.wait_for_node(node, up=is_up)
    result = cluster.run("get", "key", "-", "--timeout-s", 10, check=False)
    assert_promise(result.stdout == b"value", cluster.run("explain", 0, check=False).stdout)


def test_copy_from_an_aborted_start_has_no_proof_once_its_boot_has_registered(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"old")
    cluster.wait_until_clean()
    apply_monitor_faults(cluster, "stop")
    apply_faults(cluster, "stop", 0, 1, 2)
    stop_during_registration(cluster)
    apply_faults(cluster, "snapshot", 0)
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", 0, 1)
    cluster.put_object("key", b"new")
    apply_monitor_faults(cluster, "kill")
    apply_faults(cluster, "power-loss", 0, 1)
    apply_faults(cluster, "rollback", 0)
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", 0, 2)
    override_witness_quorum(cluster)
    result = cluster.run("get", "key", "-", "--timeout-s", 10, check=False)
    assert_promise(result.returncode != 0, result.stdout)
    apply_faults(cluster, "restart", 1)
    assert cluster.get_object("key") == b"new"
