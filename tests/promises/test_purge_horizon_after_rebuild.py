"""A damaged copy is rebuilt from a source whose purge horizon is lower than its own."""

import contextlib
import json
import os
import struct

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults
from promises.stores import list_manifests, list_segments, read_segments
from promises.test_salvaged_duplicate_indexes import zero_batch_header
from promises.test_salvaged_journal_gap import BATCH_MAGIC

KEYS = make_keys(3000, 2000, b"deleted/")  # Their tombstones cause several checkpoints during the rebuild.


def read_journal_sequence(cluster, node):
    """Returns the sequence that follows the newest written batch, or 0 while its segment is being replaced."""
    with contextlib.suppress(FileNotFoundError, ValueError, struct.error):
        content = max(path for path in list_segments(cluster, node) if path.name < "8").read_bytes()
        first_sequence, _, operation_count = struct.unpack_from("<QQI", content, content.rindex(BATCH_MAGIC) + 8)
        return first_sequence + operation_count
    return 0


def wait_for_eviction(cluster, node):
    wait_until(lambda: node not in cluster.run_json("locate", "key")["voters"], f"node {node} is no voter")


def delete_keys_without_node(cluster, absent):
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, b"deleted"), KEYS)) == {OK}
        cluster.wait_until_clean()
        apply_faults(cluster, "stop", absent)
        wait_for_eviction(cluster, absent)
        assert set(run_requests(client.delete_object, KEYS)) == {OK}
        for _ in range(3):  # The follower reports that the deletes are durably committed.
            assert client.put_object(b"last", b"value") == OK


def purge_tombstones(cluster, node):
    sequence = wait_until(lambda: read_journal_sequence(cluster, node), "the journal is readable")
    apply_faults(cluster, "fill-disk", node)
    end_sequence = sequence + len(KEYS) * 9 // 10  # The newest tombstones stay.
    with contextlib.suppress(AssertionError):  # A full store may stop early, and the test may then pass.
        wait_until(lambda: read_journal_sequence(cluster, node) >= end_sequence, "the purge ends", timeout_s=10)
    apply_faults(cluster, "heal", node)


def damage_journal(cluster, client, node):
    """Destroys the first of two uncommitted entries, which gives the group kDamagedLineage."""

    def append_entry(value):
        client.put_object(b"last", value)
        with contextlib.suppress(FileNotFoundError):
            return value in read_segments(cluster, node)

    def append_entries_after_last_checkpoint():
        """Returns the first entry's payload, and leaves `node` paused. A start replays no entry before a checkpoint."""
        apply_faults(cluster, "resume", node)
        manifests, payload = list_manifests(cluster, node), os.urandom(16)
        for value in (payload, os.urandom(16)):
            wait_until(lambda: append_entry(value), "the primary appends an entry")
        apply_faults(cluster, "pause", node)
        return list_manifests(cluster, node) <= manifests and payload

    payload = wait_until(append_entries_after_last_checkpoint, "no checkpoint follows the entries")
    apply_faults(cluster, "kill", node)
    zero_batch_header(cluster, node, payload)


def set_capacity_of_restarts(cluster, capacity_bytes):
    settings_path = cluster.directory / "cluster.json"
    settings_path.write_text(json.dumps({**json.loads(settings_path.read_text()), "capacity_bytes": capacity_bytes}))


def test_deleted_keys_stay_absent_after_the_rebuild_of_a_damaged_copy(start_cluster):
    # Stores of 2**30 bytes send no credit notice. After one, the primary would stop appending once its only follower
    # has acknowledged nothing for 3 s (rule K), and damage_journal could not repeat its entries.
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=2**30, eviction_delay_ms=1000)
    set_capacity_of_restarts(cluster, 2**28)  # A smaller store writes more checkpoints during its rebuild.
    cluster.wait_until_clean()
    absent = cluster.run_json("locate", "key")["targets"][-1]
    delete_keys_without_node(cluster, absent)
    damaged = cluster.run_json("locate", "key")["primary"]
    (source,) = set(range(3)) - {damaged, absent}

    with BulkClient(cluster, timeout_s=1) as client:
        wait_until(lambda: client.put_object(b"last", b"value") == OK, "the client reaches the primary")
        apply_monitor_faults(cluster, "pause")
        apply_faults(cluster, "stop", source)  # It misses the new purge horizon.
        purge_tombstones(cluster, damaged)
        damage_journal(cluster, client, damaged)
    apply_monitor_faults(cluster, "resume")
    cluster.apply_fault("slow-network", f"node:{source}", network_delay_ms=150)

    # Two nodes run at a time, so each put waits until the restarted one has caught up with the other.
    apply_faults(cluster, "restart", source, damaged)
    cluster.put_object("last", b"value")
    apply_faults(cluster, "heal", source)
    for stopped, restarted in ((source, absent), (damaged, source)):
        apply_faults(cluster, "stop", stopped)
        apply_faults(cluster, "restart", restarted)
        cluster.put_object("last", b"value")
        wait_for_eviction(cluster, stopped)
    key_count = cluster.run("ls", "deleted/").stdout.count(b"\n")
    assert_promise(key_count == 0, f"{key_count} of {len(KEYS)} deleted keys are listed")
