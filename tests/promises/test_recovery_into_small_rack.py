"""The recovery from one dead disk does not stop the puts of a cluster that is 70% full."""

import os
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK

CAPACITY_BYTES = 200_000_000


def get_highest_fill(cluster):
    return max(1 - node["available_bytes"] / node["capacity_bytes"] for node in cluster.get_nodes().values())


def sum_target_bytes(cluster):
    return sum(node["target_bytes"] for node in cluster.get_nodes().values())


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_puts_continue_after_the_drain_of_a_dead_node(start_cluster, has_trigger):
    cluster = start_cluster(nodes=9, racks=3, groups=150, capacity_bytes=CAPACITY_BYTES)
    clip, thumbnail = os.urandom(300_000), os.urandom(2000)
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, clip), make_keys(1380, 32), thread_count=8)) == {OK}
        wait_until(lambda: get_highest_fill(cluster) <= 0.78, "each disk is at most 78% full")
        cluster.wait_until_clean()
        cluster.apply_fault("kill", "node:4")
        cluster.wait_for_node(4, up=False)
        if has_trigger:
            cluster.run("drain", "node:4", check=False)  # A refusal would keep the promise too.
        time.sleep(8)
        results = run_requests(lambda key: client.put_object(key, thumbnail), make_keys(8000, 64), thread_count=8)
    assert_promise(set(results) == {OK}, count_codes(results))


def test_drain_moves_only_what_fits_and_ends_after_deletes(start_cluster):
    cluster = start_cluster(nodes=9, racks=3, groups=60, capacity_bytes=CAPACITY_BYTES // 4)
    clip, keys = os.urandom(300_000), make_keys(345, 32)
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, clip), keys, thread_count=4)) == {OK}
        wait_until(lambda: sum_target_bytes(cluster) >= 3 * len(keys) * len(clip), "every object is counted")
        # The puts themselves may have taken a node past the limit of the moves.
        limits = {node: max(0.9 * status["capacity_bytes"], status["target_bytes"])
                  for node, status in cluster.get_nodes().items()}
        cluster.apply_fault("kill", "node:4")
        cluster.wait_for_node(4, up=False)
        cluster.run("drain", "node:4")
        wait_until(lambda: cluster.run_json("status")["unplaced_group_count"] > 0, "some groups do not fit")
        assert "cannot move a copy" in cluster.run("status").stdout.decode()
        nodes = cluster.get_nodes()
        assert nodes[4]["target_count"] > 0
        assert all(status["target_bytes"] <= limits[node] for node, status in nodes.items()), (nodes, limits)
        assert set(run_requests(client.delete_object, keys[::2])) == {OK}
    cluster.wait_until_clean()
    cluster.run("safe-to-destroy", "node:4")
