"""The copies that replace those of dead disks do not fill the remaining disks."""

import os
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import NO_SPACE, OK
from promises.faults import apply_faults

CAPACITY_BYTES = 50_000_000
OBJECT_COUNT = 255  # Their copies take 77% of the six disks.
PAYLOAD = os.urandom(300_000)


@pytest.mark.long
@pytest.mark.parametrize("drains_nodes", [False, True], ids=["no_command", "drain"])
@pytest.mark.parametrize("has_trigger", [True, False])
def test_puts_continue_after_disks_die(start_cluster, drains_nodes, has_trigger):
    """Nodes 0 and 1 are in different racks. The control kills only node 0."""
    cluster = start_cluster(nodes=6, racks=3, groups=48, capacity_bytes=CAPACITY_BYTES, eviction_delay_ms=2000)
    with BulkClient(cluster) as client:
        keys = make_keys(OBJECT_COUNT, 32)
        results = run_requests(lambda key: client.put_object(key, PAYLOAD), keys, thread_count=2)
    assert set(results) == {OK}, count_codes(results)
    time.sleep(8)  # The nodes report their usage.
    cluster.wait_until_clean()
    for node in (0, 1) if has_trigger else (0,):
        apply_faults(cluster, "kill", node)
        cluster.wait_for_node(node, up=False)
        if drains_nodes:
            cluster.run("drain", f"node:{node}")
        time.sleep(12)
    time.sleep(15)  # The new members pull payloads.
    with BulkClient(cluster, timeout_s=8) as client:
        results = run_requests(lambda key: client.put_object(key, bytes(2000)), make_keys(64, 40), False, 32)
    assert_promise(NO_SPACE not in results, f"{count_codes(results)}\n{cluster.run('status').stdout.decode()}")
    assert set(results) == {OK}, count_codes(results)
    if not has_trigger:
        return
    assert b"have no space for the copies of failed nodes" in cluster.run("status").stdout
    with BulkClient(cluster) as client:
        assert set(run_requests(client.delete_object, keys[: OBJECT_COUNT // 2])) == {OK}

    def count_complete_copies(group):
        return sum(member.get("missing_count") == 0 for member in group["members"])

    wait_until(lambda: min(map(count_complete_copies, cluster.explain_groups(48))) >= 2, "the second copies")
