"""P11: a stand-in votes at once, also if it still has its copy from an earlier outage."""

import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.status_codes import OK
from promises.faults import apply_faults
from promises.large_groups import assert_group_serves, list_followers, preload_objects, wait_for_explanation

OBJECT_COUNT = 300_000
LATER_WRITE_COUNT = 90_000  # Exceeds the default of tombstone_retention_entries.
CLIP_COUNT = 200


@pytest.mark.long
@pytest.mark.cores(3)
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_second_failure_does_not_wait_for_a_former_stand_in(start_cluster, has_trigger):
    """The control waits until the stand-in has deleted its copy."""
    cluster = start_cluster(nodes=6, racks=6, groups=1, auto_split="false", eviction_delay_ms=3000, network_delay_ms=3)
    preload_objects(cluster, OBJECT_COUNT)
    cluster.put_object("key", b"old")
    cluster.wait_until_clean()
    failing_voter = list_followers(cluster.run_json("explain", 0))[0]
    apply_faults(cluster, "kill", failing_voter)
    row = wait_for_explanation(cluster, lambda row: row["stand_in"] in row["voters"], "a stand-in votes")
    stand_in = row["stand_in"]
    with BulkClient(cluster) as client:
        for index in range(CLIP_COUNT):  # The stand-in keeps its copy until the returning voter has pulled these.
            assert client.put_object(b"clip-%d" % index, bytes(1 << 20)) == OK
        cluster.run("throttle", "1MB")
        apply_faults(cluster, "restart", failing_voter)
        wait_for_explanation(cluster, lambda row: failing_voter in row["voters"], f"node {failing_voter} votes again")
        preload_objects(cluster, LATER_WRITE_COUNT)
        time.sleep(2)
        if not has_trigger:
            cluster.run("throttle", 0)
            cluster.wait_until_clean()
            time.sleep(4)
        apply_faults(cluster, "kill", failing_voter)
        cluster.run("throttle", 0)
        wait_for_explanation(cluster, lambda row: row["stand_in"] is not None and failing_voter not in row["voters"],
                             f"node {failing_voter} is evicted")
        time.sleep(2)
        row = cluster.run_json("explain", 0)
        assert row["stand_in"] == stand_in, row
        apply_faults(cluster, "kill", next(node for node in list_followers(row) if node != stand_in))
        assert_group_serves(client)
