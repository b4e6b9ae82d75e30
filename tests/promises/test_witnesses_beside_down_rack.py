"""Beside a rack that is down, one more fault leaves the witnesses a quorum (rules E1 and E3)."""

import time

import pytest

from cluster.known_issues import assert_promise, mark_known_issue
from promises.faults import apply_faults


def test_machine_with_a_node_and_a_monitor_reboots(start_cluster):
    cluster = start_cluster(nodes=3, groups=4)
    apply_faults(cluster, "kill", 2)
    cluster.wait_for_node(2, up=False)
    cluster.put_object("key", b"value")
    cluster.apply_fault("stop", "monitor:1")
    apply_faults(cluster, "stop", 1)
    apply_faults(cluster, "power-loss", 1)
    cluster.apply_fault("restart", "monitor:1")
    apply_faults(cluster, "restart", 1)
    result = cluster.run("get", "key", "-", "--timeout-s", 15, check=False)
    assert_promise(result.stdout == b"value", result)


def test_nodes_that_have_stopped_one_after_another_restart_without_the_last(start_cluster):
    """The map names node 0 as absent."""
    cluster = start_cluster(nodes=3, groups=4)
    cluster.put_object("key", b"value")
    apply_faults(cluster, "kill", 0)
    cluster.wait_for_node(0, up=False)
    for monitor in range(3):
        cluster.apply_fault("kill", f"monitor:{monitor}")
    apply_faults(cluster, "kill", 1, 2)
    for monitor in range(3):
        cluster.apply_fault("restart", f"monitor:{monitor}")
    apply_faults(cluster, "restart", 0, 1)
    result = cluster.run("get", "key", "-", "--timeout-s", 15, check=False)
    assert_promise(result.stdout == b"value", result)


@pytest.mark.parametrize("failed_node", [0, 4])
def test_node_fails_after_the_eviction_of_a_rack(start_cluster, failed_node):
    cluster = start_cluster(groups=12, eviction_delay_ms=500)
    cluster.run("throttle", "1GB")
    cluster.apply_fault("kill", "rack:2")
    for node in (2, 5):
        cluster.wait_for_node(node, evicted=True)
    apply_faults(cluster, "kill", failed_node)
    result = cluster.run("throttle", "2GB", check=False)
    assert_promise(result.returncode == 0, result)


@pytest.mark.long
@mark_known_issue("five witnesses have a restart quorum of four, and the evicted rack has only one of them")
def test_evicted_rack_reboots_after_a_second_rack_has_failed(start_cluster):
    """Each rack has a monitor."""
    cluster = start_cluster(groups=12, eviction_delay_ms=500)
    cluster.run("throttle", "1GB")
    for target in ("monitor:1", "rack:1"):
        cluster.apply_fault("power-loss", target)
    for node in (1, 4):
        cluster.wait_for_node(node, evicted=True)
    time.sleep(3)  # The map no longer names monitor 1.
    for target in ("monitor:0", "rack:0"):
        cluster.apply_fault("power-loss", target)
    for target in ("monitor:1", "rack:1"):
        cluster.apply_fault("restart", target)
    result = cluster.run("throttle", "2GB", check=False)
    assert_promise(result.returncode == 0, result)


@pytest.mark.long
@pytest.mark.parametrize(("node_count", "rack"), [(4, 2), (5, 0)])
@mark_known_issue("the rack limit keeps the witnesses of the evicted rack")
def test_node_fails_after_the_eviction_of_one_of_three_unequal_racks(start_cluster, node_count, rack):
    """Each node outside `rack` fails in turn."""
    cluster = start_cluster(nodes=node_count, groups=12, eviction_delay_ms=500)
    cluster.apply_fault("kill", f"rack:{rack}")
    for node in range(rack, node_count, 3):
        cluster.wait_for_node(node, evicted=True)
    for node in [node for node in range(node_count) if node % 3 != rack]:
        cluster.run("throttle", "1GB")
        apply_faults(cluster, "kill", node)
        result = cluster.run("throttle", "2GB", check=False)
        assert_promise(result.returncode == 0, (node, result))
        apply_faults(cluster, "restart", node)
        cluster.wait_for_node(node, up=True, evicted=False)
        time.sleep(3)  # The map names the node's new process as a witness.
