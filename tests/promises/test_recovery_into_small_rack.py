"""The recovery from one dead disk does not stop the puts of a cluster that is 70% full."""

import os
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from cluster.status_codes import OK

CAPACITY_BYTES = 200_000_000


def get_highest_fill(cluster):
    return max(1 - node["available_bytes"] / node["capacity_bytes"] for node in cluster.get_nodes().values())


@pytest.mark.long
@parametrize_trigger(mark_known_issue("the other nodes of the rack get targets above their capacity"))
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
