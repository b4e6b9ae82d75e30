"""Groups that cannot recover do not stop the recovery of a node's other groups."""

import collections
import os
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, run_requests
from cluster.full_stores import wait_for_promise
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import CORRUPTED, OK
from promises.faults import apply_faults, apply_monitor_faults, get_missing_counts
from promises.stores import list_segments


def list_keys_by_field(cluster, key_count, field):
    """Returns `key_count` keys, by that `field` of their `locate` output."""
    keys = collections.defaultdict(list)
    for index in range(key_count):
        keys[cluster.run_json("locate", f"key-{index}")[field]].append(f"key-{index}")
    return keys


def lose_objects(cluster, keys, size):
    """Puts `keys`, and destroys every copy of their payloads."""
    value, nodes = os.urandom(size), list(cluster.get_nodes())
    for key in keys:
        cluster.put_object(key, value)
    for is_damaged in (False, True):  # The term of the first restart makes every member apply the puts.
        cluster.wait_until_clean()
        apply_faults(cluster, "stop", *nodes)
        for node in nodes if is_damaged else ():
            for path in [*list_segments(cluster, node), *cluster.directory.glob(f"node-{node}/data/blobs/*/*")]:
                path.write_bytes(path.read_bytes().replace(value, bytes(size)))
        cluster.apply_fault("restart", "all")
    for command in [cluster.start_command("get", key, os.devnull) for key in keys]:
        assert command.wait() == CORRUPTED


def assert_missed_puts_are_recovered(cluster, group, keys, slow_down):
    """Node 2 misses puts of `keys`, which are of `group`. `slow_down` runs before it may pull their payloads."""
    cluster.run("throttle", 1)
    apply_faults(cluster, "stop", 2)
    for key in keys:
        cluster.put_object(key, os.urandom(100_000))
    apply_faults(cluster, "restart", 2)
    wait_until(lambda: cluster.run("explain", group).stdout.count(b", following node") == 2, "node 2 has the records")
    slow_down()
    wait_for_promise(lambda: get_missing_counts(cluster, group).get(2) == 0, "payloads are missing", timeout_s=40)


@pytest.mark.parametrize("size", [120_000, 1_100_000])
def test_lost_payloads_leave_the_throttle_to_other_groups(start_cluster, size):
    cluster = start_cluster(nodes=3, groups=9)
    keys = list_keys_by_field(cluster, 100, "group")
    lose_objects(cluster, [key for group in range(8) for key in keys[group][:4]], size)
    assert_missed_puts_are_recovered(cluster, 8, keys[8][:6], lambda: cluster.run("throttle", 100_000))


def test_groups_with_lost_payloads_and_a_failed_voter_do_not_keep_their_priority(start_cluster):
    cluster = start_cluster(nodes=4, groups=4, eviction_delay_ms=60_000)
    keys = list_keys_by_field(cluster, 200, "group")
    degraded_groups = {group for group in keys if 3 in cluster.run_json("explain", group)["voters"]}
    lose_objects(cluster, [key for group in degraded_groups for key in keys[group]], 120_000)
    apply_faults(cluster, "stop", 3)

    def slow_down():
        cluster.apply_fault("slow-network", "node:2", network_delay_ms=200)
        cluster.run("throttle", 0)

    group = min(set(keys) - degraded_groups)
    assert_missed_puts_are_recovered(cluster, group, keys[group][:10], slow_down)


def test_catch_ups_from_a_silent_source_leave_slots_to_other_groups(start_cluster):
    cluster = start_cluster(nodes=3, groups=600, eviction_delay_ms=60_000)
    cluster.wait_until_clean()
    with BulkClient(cluster, timeout_s=25) as client:
        apply_faults(cluster, "pause", 2)
        cluster.wait_for_node(2, up=False)
        missed_keys = [b"missed-%d" % index for index in range(5000)]
        assert set(run_requests(lambda key: client.put_object(key, b""), missed_keys)) == {OK}
        keys = list_keys_by_field(cluster, 60, "primary")[1]
        apply_monitor_faults(cluster, "kill")
        cluster.apply_fault("slow-network", "node:2", network_delay_ms=200)
        apply_faults(cluster, "resume", 2)
        time.sleep(5)  # The catch-ups start, and take 20 s at this delay. No command shows them without monitors.
        apply_faults(cluster, "pause", 0)
        apply_faults(cluster, "heal", 2)
        results = run_requests(lambda key: client.put_object(key, b""), map(str.encode, keys), thread_count=len(keys))
    assert_promise(set(results) == {OK}, count_codes(results))
