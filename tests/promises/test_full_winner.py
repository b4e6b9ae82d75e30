"""A full voter that wins a ballot and cannot catch up does not stop a group whose other two voters are healthy."""

import contextlib
import functools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.full_stores import are_logs_equal, put_past_full_voter, put_with_every_record
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.clients import NativeClient
from promises.faults import apply_faults, apply_monitor_faults
from promises.history import Outcome
from promises.markers import requires_rounds


def test_primary_pauses_beside_a_full_successor_without_monitors(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    # The successor is the first voter other than the primary.
    full_node = cluster.run_json("locate", "key")["voters"][0]
    apply_faults(cluster, "stop", full_node)
    cluster.start(capacity_bytes=10_000_000)  # Applies only to the stopped node.
    cluster.wait_until_clean()
    with contextlib.closing(NativeClient(cluster.config_path, 15_000)) as client:
        with BulkClient(cluster) as bulk_client:
            keys = make_keys(6000, 1000)
            put_past_full_voter(keys, lambda key: bulk_client.put_object(key, bytes(4096)))
        primary = cluster.run_json("locate", "key")["primary"]
        assert primary != full_node
        apply_monitor_faults(cluster, "kill")
        assert client.put("key", "first:100", None).outcome is Outcome.OK
        apply_faults(cluster, "pause", primary)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(client.put, "key", "second:100", None)  # Starts the takeover.
            time.sleep(1)
            apply_faults(cluster, "resume", primary)
            time.sleep(1)
            replies = [client.put("key", "third:100", None), client.get("key")]
    apply_monitor_faults(cluster, "restart")
    assert_promise(all(reply.outcome is Outcome.OK for reply in replies), replies)


def wait_for_serving_primary(cluster):
    """A false takeover may have moved the primary, and the map shows that only a second later."""

    def get_settled_report():
        report = cluster.run_json("explain", 0)
        descriptions = {member["node"]: member.get("description", "") for member in report["members"]}
        return descriptions[report["primary"]].startswith("primary, serving") and report

    return wait_until(get_settled_report, "the map's primary serves")["primary"]


def assert_reads_continue_beside_a_hung_primary(start_cluster, pauses_primary, misses_puts, passes_limit=False):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    third_voter = row["voters"][2]  # It stays the third voter if a takeover moves the primary to its successor.
    assert row["primary"] != third_voter
    if misses_puts:  # A restart would give space to a node with the fault `fill-disk`.
        apply_faults(cluster, "stop", third_voter)
        cluster.start(capacity_bytes=10_000_000)  # Applies only to the stopped node.
        cluster.wait_until_clean()
    else:
        apply_faults(cluster, "fill-disk", third_voter)
    with contextlib.closing(NativeClient(cluster.config_path, 5_000)) as client:
        with BulkClient(cluster) as bulk_client:
            assert client.put("unchanged", "first:100", None).outcome is Outcome.OK
            assert client.put("deleted", "first:100", None).outcome is Outcome.OK
            put = functools.partial(bulk_client.put_object, data=bytes(4096))
            if misses_puts:
                put_past_full_voter(make_keys(6000, 1000), put)
                time.sleep(2)  # A catch-up that fits ends in this time.
                assert not are_logs_equal(cluster)
            else:
                put_with_every_record(cluster, make_keys(112, 1000), put)  # They leave a quarter of its reserve.
            if passes_limit:
                put_past_full_voter(make_keys(600, 1000, b"later/"), put)
        primary = wait_for_serving_primary(cluster)
        assert primary != third_voter
        apply_monitor_faults(cluster, "kill")
        cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=60_000)
        time.sleep(0.5)  # The node reads its injected faults periodically.
        client.delete("deleted", None)  # Starts a sync.
        if pauses_primary:
            apply_faults(cluster, "pause", primary)
            client.list_objects("unchanged", 10)  # Requests a takeover.
            apply_faults(cluster, "resume", primary)
        time.sleep(3)
        replies = [client.get("unchanged") for _ in range(2)]
        listing_reply, _ = client.list_objects("unchanged", 10)
    replies.append(listing_reply)
    assert_promise(all(reply.outcome is Outcome.OK for reply in replies), [reply.detail[:90] for reply in replies])


def test_reads_continue_beside_a_hung_primary_and_a_full_voter(start_cluster):
    """The other two voters cannot commit a first entry, so the primary must not hand the group over."""
    assert_reads_continue_beside_a_hung_primary(start_cluster, pauses_primary=False, misses_puts=True)


@requires_rounds
@pytest.mark.parametrize(("misses_puts", "passes_limit"), [(False, False), (False, True), (True, False)])
def test_reads_continue_after_a_pause_of_the_hung_primary(start_cluster, misses_puts, passes_limit):
    assert_reads_continue_beside_a_hung_primary(
        start_cluster, pauses_primary=True, misses_puts=misses_puts, passes_limit=passes_limit
    )
