"""Without monitors, a group with a whole follower survives its primary, even if the successor is log-only."""

import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults
from promises.large_groups import preload_objects

MAX_STALL_S = 3


def wait_for_row(cluster, holds, description):
    wait_until(lambda: holds(cluster.run_json("locate", "key")), description)


@pytest.mark.long
@pytest.mark.cores(3)
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_takeover_does_not_wait_for_a_backfill(start_cluster, has_trigger):
    """A follower that is evicted and returns comes after the stand-in among the voters. The control omits that."""
    cluster = start_cluster(nodes=8, racks=8, groups=1, auto_split="false", eviction_delay_ms=500, network_delay_ms=1)
    preload_objects(cluster, 700_000)
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    primary = row["primary"]
    follower, failed_follower = [node for node in row["voters"] if node != primary]
    apply_faults(cluster, "kill", failed_follower)
    wait_for_row(cluster, lambda row: row["stand_in"] in row["voters"], "a stand-in votes")
    if has_trigger:
        apply_faults(cluster, "stop", follower)
        wait_for_row(cluster, lambda row: follower not in row["voters"], f"node {follower} is evicted")
        apply_faults(cluster, "restart", follower)
        wait_for_row(cluster, lambda row: follower in row["voters"], f"node {follower} votes again")
    with BulkClient(cluster) as client:
        for _ in range(10):
            assert client.put_object(b"key", b"old") == OK
            time.sleep(0.1)
        row = cluster.run_json("explain", 0)
        (stand_in,) = (member for member in row["members"] if member["node"] == row["stand_in"])
        assert len(row["voters"]) == 3 and row["primary"] == primary and "log-only" in stand_in["description"], row
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "kill", primary)
        start_time = time.monotonic()
        results = (client.put_object(b"other", b"new"), client.get_object(b"key"))
        stall_s = time.monotonic() - start_time
    assert_promise(results == (OK, b"old") and stall_s < MAX_STALL_S, (results, stall_s))
