"""P11, P12: with one of 3 racks down, a log-only stand-in votes at once in place of the primary in its rack."""

import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.status_codes import OK
from promises.faults import apply_faults
from promises.large_groups import (assert_group_serves, get_description, list_followers, preload_objects,
                                   wait_for_explanation)

RACK_COUNT = 3


@pytest.mark.long
@pytest.mark.cores(3)
def test_failure_of_the_primary_does_not_wait_for_a_backfill(start_cluster):
    cluster = start_cluster(nodes=12, racks=RACK_COUNT, groups=1, index_servers=0, auto_split="false",
                            eviction_delay_ms=1000, network_delay_ms=1)
    preload_objects(cluster, 600_000)
    cluster.wait_until_clean()
    cluster.apply_fault("kill", f"rack:{list_followers(cluster.run_json('explain', 0))[0] % RACK_COUNT}")

    def has_stand_in_beside_primary(row):
        description = get_description(row, row["stand_in"])
        if "log-only" not in description or "following" not in description:
            return False
        if row["stand_in"] % RACK_COUNT == row["primary"] % RACK_COUNT:
            return True
        cluster.run("drain", f"node:{row['stand_in']}")  # The monitors then choose another.
        return False

    wait_for_explanation(cluster, has_stand_in_beside_primary, "a stand-in follows the log in the primary's rack")
    with BulkClient(cluster) as client:
        for _ in range(10):
            assert client.put_object(b"key", b"old") == OK
            time.sleep(0.1)
        row = cluster.run_json("explain", 0)
        assert len(row["voters"]) == 2 and has_stand_in_beside_primary(row), row
        apply_faults(cluster, "kill", row["primary"])
        assert_group_serves(client)
