"""A voter omits the tombstones that it has no space for (rule C), and then serves reads, feeds and catch-ups."""

import json
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.full_stores import wait_for_promise
from cluster.harness import wait_until
from cluster.index_servers import delete_keys, list_keys, put_keys, wait_until_current
from cluster.releases import requires_release
from cluster.status_codes import NOT_FOUND
from promises.faults import apply_faults
from promises.test_purge_horizon_after_rebuild import set_capacity_of_restarts
from s3.endpoint import Endpoint
from s3.test_clock_step_after_purge import check_next_time, preload_clock, put_and_delete_key  # noqa: F401

SMALL_NODE = 2
SMALL_CAPACITY_BYTES = 10_000_000
TOMBSTONE_COUNT = 4500  # With keys of 2,000 bytes, they exceed SMALL_CAPACITY_BYTES.
# SMALL_NODE holds OLD_KEYS when it stops, and never gets a put of MISSED_KEYS. Both are deleted.
OLD_KEYS, KEPT_KEYS, MISSED_KEYS = (make_keys(50, 8, prefix) for prefix in (b"old/", b"kept/", b"missed/"))


def write_tombstones(cluster):
    keys = make_keys(TOMBSTONE_COUNT, 2000, b"long/")
    put_keys(cluster, keys)
    delete_keys(cluster, keys)


def stop_small_node_and_put_keys(cluster):
    put_keys(cluster, OLD_KEYS + KEPT_KEYS)
    cluster.wait_until_clean()
    apply_faults(cluster, "stop", SMALL_NODE)
    put_keys(cluster, MISSED_KEYS)


def delete_all_but_kept_keys(cluster):
    """The last deletes reach SMALL_NODE when it is already short of space."""
    write_tombstones(cluster)
    delete_keys(cluster, OLD_KEYS + MISSED_KEYS)
    for _ in range(3):  # The follower reports that it has durably applied the deletes.
        put_keys(cluster, KEPT_KEYS[:1])


def restart_with_small_disk(cluster):
    set_capacity_of_restarts(cluster, SMALL_CAPACITY_BYTES)
    apply_faults(cluster, "restart", SMALL_NODE)
    set_capacity_of_restarts(cluster, 0)


def enlarge_small_disk(cluster):
    """Restarts SMALL_NODE once it has caught up. It keeps its purge horizon, and no longer makes the others purge."""
    cluster.wait_until_clean()
    for action in ("power-loss", "restart"):
        apply_faults(cluster, action, SMALL_NODE)
    cluster.wait_until_clean()


def make_primary(cluster, node, other_voters):
    def restart_other_voters():
        for action in ("stop", "restart"):
            apply_faults(cluster, action, *other_voters)
        put_keys(cluster, KEPT_KEYS[:1])
        return cluster.run_json("locate", KEPT_KEYS[0].decode())["primary"] == node

    wait_until(restart_other_voters, f"node {node} is the primary")


def apply_changes(cluster, hashes_by_key):
    """Updates `hashes_by_key` as docs/changes.md describes, and returns its keys."""
    lines = cluster.run("changes", "--json", "--cursor", cluster.directory / "cursor").stdout.splitlines()
    for change in map(json.loads, lines):
        assert change["change"] != "loss"
        if change["change"] == "put":
            hashes_by_key[change["key"].encode()] = change["hash"]
        elif change["change"] == "delete":
            hashes_by_key.pop(change["key"].encode(), None)
        elif change["change"] == "rescan":
            hash_range = range(change["first_hash"], change["last_hash"] + 1)
            for key in [key for key, key_hash in hashes_by_key.items() if key_hash in hash_range]:
                del hashes_by_key[key]
    return sorted(hashes_by_key)


def assert_only_kept_keys_exist(cluster):
    assert list_keys(cluster) == sorted(KEPT_KEYS)
    with BulkClient(cluster) as client:
        assert [key for key in OLD_KEYS + MISSED_KEYS + KEPT_KEYS if client.get_object(key)] == KEPT_KEYS
        assert {client.delete_object(key) for key in OLD_KEYS + MISSED_KEYS} == {NOT_FOUND}


def assert_each_pair_has_only_kept_keys(cluster, voters):
    for node in voters:
        cluster.wait_until_clean()
        apply_faults(cluster, "pause", node)
        assert_only_kept_keys_exist(cluster)
        apply_faults(cluster, "resume", node)


@pytest.mark.long
@pytest.mark.parametrize("splits", [False, True])
@pytest.mark.parametrize("interruption", ["none", "power-loss", "pause-primary"])
@pytest.mark.parametrize("eviction_delay_ms", [1000, 60_000], ids=["learner", "voter"])
def test_stale_consumers_miss_no_delete(start_cluster, generator, eviction_delay_ms, interruption, splits):
    cluster = start_cluster(nodes=3, groups=1, index_servers=1, primary=SMALL_NODE, eviction_delay_ms=eviction_delay_ms)
    stop_small_node_and_put_keys(cluster)
    hashes_by_key = {}
    assert apply_changes(cluster, hashes_by_key) == list_keys(cluster) == sorted(OLD_KEYS + KEPT_KEYS + MISSED_KEYS)
    cluster.apply_fault("stop", "index:0")
    delete_all_but_kept_keys(cluster)

    restart_with_small_disk(cluster)
    if splits:
        cluster.run("split", "--all", "--force")
    for _ in range(0 if interruption == "none" else 4):
        time.sleep(generator.uniform(0, 0.15))
        if interruption == "power-loss":
            apply_faults(cluster, "power-loss", SMALL_NODE)
            restart_with_small_disk(cluster)
        else:
            primary = cluster.run_json("locate", "key")["primary"]
            apply_faults(cluster, "pause", primary)
            time.sleep(0.3)
            apply_faults(cluster, "resume", primary)
    enlarge_small_disk(cluster)
    make_primary(cluster, SMALL_NODE, (0, 1))
    cluster.wait_until_clean()

    cluster.apply_fault("restart", "index:0")
    wait_until_current(cluster)
    assert apply_changes(cluster, hashes_by_key) == sorted(KEPT_KEYS)
    assert_only_kept_keys_exist(cluster)
    cluster.apply_fault("stop", "index:0")
    assert_each_pair_has_only_kept_keys(cluster, range(3))


def test_last_modified_does_not_decrease_after_an_omitted_tombstone(
    start_cluster, tmp_path, preload_clock  # noqa: F811
):
    with preload_clock():
        cluster = start_cluster(nodes=3, groups=1, s3=True, primary=SMALL_NODE, eviction_delay_ms=60_000)
    s3 = Endpoint.from_cluster(cluster).create_client()
    apply_faults(cluster, "stop", SMALL_NODE)
    write_tombstones(cluster)
    time.sleep(1.1)  # The time of no other tombstone is in the second of the next put.
    first_time = put_and_delete_key(s3)
    for _ in range(3):
        put_keys(cluster, KEPT_KEYS[:1])
    with preload_clock():
        restart_with_small_disk(cluster)
        enlarge_small_disk(cluster)
        make_primary(cluster, SMALL_NODE, (0, 1))
    (tmp_path / "step").touch()
    check_next_time(s3, first_time)


def replace_target(cluster, former_node, new_node):
    cluster.run("add", f"node:{new_node}")
    cluster.run("drain", f"node:{former_node}")


@pytest.mark.parametrize("release", ["new", pytest.param("old", marks=requires_release)])
def test_past_member_catches_up_from_the_small_node(start_cluster, select_release, release):
    """Node 3 leaves the group with the keys that are then deleted. It and the monitors run `release`."""
    select_release(release)
    cluster = start_cluster(nodes=4, racks=4, groups=1, eviction_delay_ms=1000)
    select_release("new")
    cluster.run("drain", "node:3")
    for node in (0, 1):
        cluster.wait_until_clean()
        for action in ("stop", "restart"):
            apply_faults(cluster, action, node)
    stop_small_node_and_put_keys(cluster)
    replace_target(cluster, SMALL_NODE, 3)
    cluster.wait_until_clean()
    apply_faults(cluster, "stop", 3)
    replace_target(cluster, 3, SMALL_NODE)
    wait_until(lambda: 3 not in cluster.run_json("locate", "key")["voters"], "node 3 is no voter")
    delete_all_but_kept_keys(cluster)

    restart_with_small_disk(cluster)
    wait_for_promise(lambda: SMALL_NODE in cluster.run_json("locate", "key")["targets"], "the group does not move")
    enlarge_small_disk(cluster)
    make_primary(cluster, SMALL_NODE, (0, 1))
    replace_target(cluster, 0, 3)
    select_release(release)
    apply_faults(cluster, "restart", 3)
    select_release("new")
    cluster.wait_until_clean()
    make_primary(cluster, 3, (1, SMALL_NODE))
    assert_each_pair_has_only_kept_keys(cluster, (1, SMALL_NODE, 3))
