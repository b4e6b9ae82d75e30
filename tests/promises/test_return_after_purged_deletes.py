"""P15: a node that returns after many purged deletes stays up while it erases their records."""

import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.harness import run_kaskade
from cluster.index_servers import set_tombstone_retention
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults
from promises.large_groups import list_followers, wait_for_explanation

OBJECT_COUNT = 120_000
DELETE_COUNT = 20_000
OBSERVATION_S = 25


def send_requests(send_request, keys):
    assert count_codes(run_requests(send_request, keys, thread_count=200)) == {OK: len(keys)}


@pytest.mark.long
@pytest.mark.cores(3)
@pytest.mark.parametrize("has_trigger", [True, False])
def test_returning_node_stays_up(start_cluster, has_trigger):
    """The control puts new objects instead of deleting the oldest."""
    cluster = start_cluster(nodes=3, groups=1, auto_split="false", eviction_delay_ms=1000)
    set_tombstone_retention(cluster, 1000)
    keys = make_keys(OBJECT_COUNT + DELETE_COUNT, 64)
    with BulkClient(cluster) as client:
        send_requests(lambda key: client.put_object(key, b"value"), keys[:OBJECT_COUNT])
        assert client.put_object(b"clip", bytes(2 << 20)) == OK
        run_kaskade("cluster", "cold-start", cluster.directory, "hard-disk", timeout_s=600)
        cluster.wait_until_clean()
        time.sleep(2)
        node = list_followers(cluster.run_json("explain", 0))[0]
        apply_faults(cluster, "kill", node)
        wait_for_explanation(cluster, lambda row: node not in row["voters"], f"node {node} is evicted")
        if has_trigger:
            send_requests(client.delete_object, keys[:DELETE_COUNT])
        else:
            send_requests(lambda key: client.put_object(key, b"value"), keys[OBJECT_COUNT:])
    time.sleep(3)
    apply_faults(cluster, "restart", node)
    cluster.wait_for_node(node, up=True)
    down_count, deadline = 0, time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        down_count += not cluster.get_node_status(node)["up"]
        time.sleep(0.25)
    assert cluster.is_running(f"node-{node}")
    assert_promise(down_count == 0, f"node {node} was down in {down_count} samples")
