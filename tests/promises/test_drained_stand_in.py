"""P39: a drained stand-in gives way to another node, and copies no payload meanwhile."""

import os

from cluster.full_stores import wait_for_promise
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, get_missing_counts
from promises.large_groups import list_followers, wait_for_explanation

OBJECT_COUNT = 5


def test_drained_stand_in_is_replaced_and_pulls_no_payload(start_cluster):
    cluster = start_cluster(nodes=5, racks=5, groups=1, eviction_delay_ms=300)
    for index in range(OBJECT_COUNT):
        cluster.put_object(f"key-{index}", os.urandom(200_000))
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", list_followers(cluster.run_json("explain", 0))[0])
    node = wait_for_explanation(cluster, lambda row: row["stand_in"] in row["voters"], "a stand-in votes")["stand_in"]

    def is_backfilled(row):
        member = next(member for member in row["members"] if member["node"] == node)
        return "log-only" not in member["description"] and member["missing_count"] == OBJECT_COUNT

    wait_for_explanation(cluster, is_backfilled, f"node {node} has the records")
    cluster.run("drain", f"node:{node}")

    def is_replaced():
        row = cluster.run_json("explain", 0)
        return row["stand_in"] in row["voters"] and node not in row["voters"]

    wait_for_promise(is_replaced, f"the drained node {node} stays a voter", timeout_s=15)
    assert_promise(get_missing_counts(cluster, 0)[node] == OBJECT_COUNT, f"node {node} has pulled payloads")
