"""P11, P15: a stand-in with a former copy stays up while its backfill erases the records of purged deletes."""

import time

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.harness import run_kaskade
from cluster.index_servers import set_tombstone_retention
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults
from promises.large_groups import list_followers, wait_for_explanation
from promises.test_return_after_purged_deletes import DELETE_COUNT, OBJECT_COUNT, OBSERVATION_S, send_requests

KEYS_PER_CLIP = 20_000


def create_former_copy(cluster):
    """Returns a drained and killed node whose copy, on a modeled hard disk, predates DELETE_COUNT purged deletes."""
    set_tombstone_retention(cluster, 1000)
    keys = make_keys(OBJECT_COUNT, 64)
    with BulkClient(cluster) as client:
        for start in range(0, OBJECT_COUNT, KEYS_PER_CLIP):
            send_requests(lambda key: client.put_object(key, b"value"), keys[start:start + KEYS_PER_CLIP])
            assert client.put_object(b"clip-%d" % start, bytes(2 << 20)) == OK
        run_kaskade("cluster", "cold-start", cluster.directory, "hard-disk", timeout_s=600)
        cluster.wait_until_clean()
        time.sleep(2)
        node = list_followers(cluster.run_json("explain", 0))[0]
        apply_faults(cluster, "kill", node)
        cluster.run("drain", f"node:{node}")
        cluster.wait_until_clean()
        send_requests(client.delete_object, keys[:DELETE_COUNT])
    time.sleep(3)
    return node


@pytest.mark.long
@pytest.mark.cores(3)
def test_stand_in_with_a_former_copy_stays_up(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, groups=1, auto_split="false", eviction_delay_ms=1000)
    node = create_former_copy(cluster)
    failed_voter = list_followers(cluster.run_json("explain", 0))[0]
    apply_faults(cluster, "kill", failed_voter)
    wait_for_explanation(cluster, lambda row: failed_voter not in row["voters"], f"node {failed_voter} is evicted")
    apply_faults(cluster, "restart", node)
    cluster.wait_for_node(node, up=True)
    cluster.run("add", f"node:{node}")
    wait_for_explanation(cluster, lambda row: row["stand_in"] == node, f"node {node} is the stand-in")
    wait_for_explanation(cluster, lambda row: node in row["voters"], f"node {node} votes")
    time.sleep(OBSERVATION_S)
    assert cluster.is_running(f"node-{node}")
    down_mark_count = cluster.read_log(f"node-{node}").rpartition("registering")[2].count("marked down")
    assert_promise(down_mark_count == 0, f"node {node} was marked down {down_mark_count} times")
