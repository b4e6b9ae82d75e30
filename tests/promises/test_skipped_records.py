"""`declare-lost` does not prefer a full voter, whose catch-up has skipped puts, to a copy that holds them all."""

import os
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.full_stores import put_past_full_voter
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, override_witness_quorum

PAYLOAD = os.urandom(4096)
FULL_NODE = 2  # Nodes 0 and 3 share a rack, and nodes 1 and 2 each have their own.


@pytest.mark.parametrize("deletes_key", [True, False])
def test_declare_lost_keeps_the_puts_that_a_full_voter_skipped(start_cluster, deletes_key):
    cluster = start_cluster(nodes=4, groups=1, eviction_delay_ms=8000)
    apply_faults(cluster, "stop", FULL_NODE)
    cluster.start(capacity_bytes=10_000_000)  # Applies to each node that starts from now on.
    cluster.wait_until_clean()
    (survivor,) = set(cluster.run_json("locate", "key")["voters"]) & {0, 3}
    stand_in = 3 - survivor
    keys = make_keys(8000, 200)
    with BulkClient(cluster) as client:
        assert client.put_object(b"deleted", b"value") == OK
        put_past_full_voter(keys, lambda key: client.put_object(key, PAYLOAD))
        time.sleep(1)  # The survivor then has every put.
        apply_faults(cluster, "stop", survivor)
        wait_until(lambda: stand_in in cluster.run_json("locate", "key")["voters"], "the stand-in votes")
        if deletes_key:
            assert client.delete_object(b"deleted") == OK
    time.sleep(4)  # The full voter's next page of the catch-up has the delete.

    apply_faults(cluster, "kill", 1, stand_in)
    for node in (1, stand_in):
        cluster.wait_for_node(node, up=False)
    # Both survivors get more space.
    apply_faults(cluster, "stop", FULL_NODE)
    settings_path = cluster.directory / "cluster.json"
    settings_path.write_text(settings_path.read_text().replace("10000000", "1000000000"))
    apply_faults(cluster, "restart", survivor, FULL_NODE)
    override_witness_quorum(cluster)
    for node in (survivor, FULL_NODE):
        cluster.wait_for_node(node, up=True)
    command = ("declare-lost", "node:1", f"node:{stand_in}", "--yes")
    plan = wait_until(lambda: (result := cluster.run(*command, check=False)).returncode == 0 and result, "declare-lost")
    listed_keys = set(cluster.run("ls").stdout.split())
    lost_count = len(set(keys) - listed_keys)
    assert_promise(lost_count == 0, f"{lost_count} of {len(keys)} keys are lost\n{plan.stderr.decode()}")
