"""P11: a second failure stalls a group only briefly, also while a voter rebuilds its copy."""

import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import mark_known_issue, parametrize_trigger
from promises.faults import apply_faults
from promises.large_groups import assert_group_serves, list_followers, preload_objects
from promises.stores import list_segments

OBJECT_COUNT = 100_000
NETWORK_DELAY_MS = 30


def damage_journal(cluster, node):
    """Overwrites the entry of "first-key", which later entries follow."""
    path = next(path for path in list_segments(cluster, node) if b"first-key" in path.read_bytes())
    offset = path.read_bytes().index(b"first-key")
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes(4096))


@pytest.mark.long
@pytest.mark.parametrize("fault", ["wipe", "damage"])
@parametrize_trigger(mark_known_issue("a wiped or damaged copy cannot join the log, so it votes only when it is whole"))
def test_second_failure_does_not_wait_for_the_rebuild(start_cluster, fault, has_trigger):
    """The control restarts the voter with its disk intact."""
    cluster = start_cluster(nodes=6, racks=6, groups=1, auto_split="false")
    preload_objects(cluster, OBJECT_COUNT)
    cluster.put_object("key", b"old")
    for key in ("first-key", "middle-key", "last-key"):
        cluster.put_object(key, bytes(10_000))
    cluster.wait_until_clean()
    rebuilding_voter, failing_voter = list_followers(cluster.run_json("explain", 0))
    cluster.apply_fault("slow-network", "all", network_delay_ms=NETWORK_DELAY_MS)
    apply_faults(cluster, "kill", rebuilding_voter)
    if has_trigger and fault == "wipe":
        apply_faults(cluster, "wipe", rebuilding_voter)
    elif has_trigger:
        damage_journal(cluster, rebuilding_voter)
    apply_faults(cluster, "restart", rebuilding_voter)
    cluster.wait_for_node(rebuilding_voter, up=True)
    time.sleep(3)
    with BulkClient(cluster) as client:
        apply_faults(cluster, "kill", failing_voter)
        assert_group_serves(client)
