"""A write that loses its only payload does not destroy the acknowledged value before it."""

import contextlib
import os
import random

import pytest

from cluster.harness import run_kaskade, wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import CONDITION_FAILED, PERMISSION_DENIED, UNAVAILABLE
from promises.clients import NativeClient, create_payload
from promises.faults import apply_faults, apply_monitor_faults, give_up_wiped_disks
from promises.history import Outcome
from promises.stores import list_segments

LOST_VALUE = random.Random(1).randbytes(4096)
PREVIOUS_VALUE = random.Random(2).randbytes(3_000_000)
S3_KEY_HASH = "b61100b0ed0178fe"  # Of ".s3/o/clips/1/key".


def find_segments(cluster, node, payload=LOST_VALUE):
    return [path for path in list_segments(cluster, node) if payload in path.read_bytes()]


def zero_payload(segments, payload):
    for path in segments:
        path.write_bytes(path.read_bytes().replace(payload, bytes(len(payload))))


def get_voters(cluster):
    """Returns the voters of "key", the primary first."""

    def get_confirmed_row():
        """The map names the winner of a takeover only a second later."""
        row = cluster.run_json("explain", cluster.run_json("locate", "key")["group"])
        primary = next(member for member in row["members"] if member["node"] == row["primary"])
        return row if primary.get("description", "").startswith("primary") else None

    row = wait_until(get_confirmed_row, "the primary of the map leads")
    return sorted(row["voters"], key=lambda node: node != row["primary"])


def lose_write(cluster, damaged_node, wiped_node, restarted_nodes=(0, 1, 2), key="key"):
    """Sends a put of `key` that cannot commit, damages it on `damaged_node`, and wipes `wiped_node`."""
    assert cluster.run("put", key, "-", "--timeout-s", 1.5, stdin=LOST_VALUE, check=False).returncode != 0
    destroy_written_payload(cluster, damaged_node, wiped_node, restarted_nodes)


def destroy_written_payload(cluster, damaged_node, wiped_node, restarted_nodes=(0, 1, 2)):
    segments = wait_until(lambda: find_segments(cluster, damaged_node), f"node {damaged_node} has written the put")
    apply_faults(cluster, "kill", 0, 1, 2)
    zero_payload(segments, LOST_VALUE)
    apply_faults(cluster, "wipe", wiped_node)
    apply_faults(cluster, "restart", *restarted_nodes)


def test_older_value_is_served_if_the_primary_recorded_that_the_write_stalled(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"acknowledged")
    cluster.wait_until_clean()
    primary, *followers = get_voters(cluster)
    apply_faults(cluster, "pause", *followers)
    lose_write(cluster, damaged_node=primary, wiped_node=followers[0])
    cluster.wait_until_clean()
    assert cluster.get_object("key") == b"acknowledged"


def test_primary_that_boots_from_a_rolled_back_disk_keeps_a_damaged_entry(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"older")
    cluster.put_object("other", b"other value")
    cluster.wait_until_clean()
    primary, holder, stale_node = get_voters(cluster)
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "snapshot", primary)
        apply_faults(cluster, "kill", stale_node)
        assert client.put("key", "newer:4096", None).outcome is Outcome.OK
    apply_faults(cluster, "kill", holder, primary)
    payload = create_payload("newer:4096")
    zero_payload(find_segments(cluster, holder, payload), payload)
    apply_faults(cluster, "rollback", primary)
    # The nodes start first, so that the epoch of their boots appoints `primary`.
    apply_faults(cluster, "restart", 0, 1, 2)
    apply_monitor_faults(cluster, "restart")
    assert cluster.get_object("other") == b"other value"
    result = cluster.run("get", "key", "-", "--timeout-s", 2, check=False)
    assert result.returncode == UNAVAILABLE, f"get returned {result.stdout!r}"


@pytest.mark.parametrize(("size", "group_count"), [(100, 1), (3_000_000, 1), (100, 8)])
def test_operator_restores_the_value_before_a_write_of_unknown_outcome(start_cluster, size, group_count):
    cluster = start_cluster(nodes=3, groups=group_count)
    value = random.Random(size).randbytes(size)
    cluster.run("put", "key", "-", "-m", "type=clip", stdin=value)
    cluster.wait_until_clean()
    assert cluster.run("restore-previous", "key", check=False).returncode == CONDITION_FAILED
    primary, holder, intact_node = get_voters(cluster)
    apply_faults(cluster, "pause", intact_node)
    cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=60000)
    lose_write(cluster, damaged_node=holder, wiped_node=primary)
    give_up_wiped_disks(cluster)
    assert cluster.run_json("restore-previous", "key", "--dry-run")["size"] == size
    failed_get = cluster.run("get", "key", "-", "--timeout-s", 0.5, check=False)
    assert failed_get.returncode == UNAVAILABLE
    assert b"restore-previous" in failed_get.stderr
    assert cluster.run("ls").stdout == b"key\n"
    cluster.run("restore-previous", "key")
    assert cluster.get_object("key") == value
    assert cluster.run_json("head", "key")["metadata"] == {"type": "clip"}
    cluster.wait_until_clean()


@pytest.mark.parametrize("index_servers", [0, 1])
def test_client_key_cannot_reach_the_retained_value_of_an_s3_object(start_cluster, index_servers):
    cluster = start_cluster(nodes=3, groups=1, index_servers=index_servers)
    key, retained_prefix = ".s3/o/clips/1/key", os.fsdecode(b"\xff\xffkaskade-retained/")
    cluster.put_object(key, b"secret")
    cluster.wait_until_clean()
    primary, holder, intact_node = get_voters(cluster)
    apply_faults(cluster, "pause", intact_node)
    cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=60000)
    lose_write(cluster, damaged_node=holder, wiped_node=primary, key=key)
    give_up_wiped_disks(cluster)
    assert cluster.run_json("restore-previous", key, "--dry-run")["size"] == 6
    assert cluster.run("ls", retained_prefix).stdout == b""
    term, index = cluster.run_json("head", key)["version"].split(".")
    retained_key = f"{retained_prefix}.s3/{index}/{term}/{S3_KEY_HASH}/0"
    assert cluster.run("--admin", "get", retained_key, "-").stdout == b"secret"
    for arguments in (("get", retained_key, "-"), ("rm", retained_key), ("ls", retained_key[:-1])):
        assert run_kaskade("-c", cluster.config_path, *arguments, check=False).returncode == PERMISSION_DENIED
    cluster.run("restore-previous", key)
    assert cluster.get_object(key) == b"secret"


def test_restore_previous_needs_only_the_group_of_its_key(start_cluster):
    cluster = start_cluster(nodes=6, groups=32)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", *set(range(6)).difference(get_voters(cluster)))
    assert cluster.run("ls", "--timeout-s", 1, check=False).returncode == UNAVAILABLE
    result = cluster.run("restore-previous", "key", check=False)
    assert result.returncode == CONDITION_FAILED, result.stderr


def damage_uncommitted_put(cluster):
    """Leaves a damaged put of "key" on one voter, and wipes the primary, which stays down. Returns that primary."""
    primary, holder, intact_node = get_voters(cluster)
    apply_faults(cluster, "pause", intact_node)
    cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=60000)
    lose_write(cluster, damaged_node=holder, wiped_node=primary, restarted_nodes=(holder, intact_node))
    wait_until(lambda: b"payload of a damaged entry" in cluster.run("explain", 0).stdout, "the group waits")
    return primary


@pytest.mark.parametrize(("full_count", "timeout_s"), [(1, 40), (2, 5)])
def test_other_keys_are_readable_with_full_disks(start_cluster, full_count, timeout_s):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("other", b"other value")
    cluster.put_object("key", PREVIOUS_VALUE)
    cluster.wait_until_clean()
    wiped_node = damage_uncommitted_put(cluster)
    primary = get_voters(cluster)[0]
    for node in [primary, *({0, 1, 2} - {primary, wiped_node})][:full_count]:
        apply_faults(cluster, "fill-disk", node)
        cluster.wait_for_node(node, full=True)
    apply_faults(cluster, "restart", wiped_node)
    result = cluster.run("get", "other", "-", "--timeout-s", timeout_s, check=False)
    assert_promise(result.stdout == b"other value", cluster.run("explain", 0).stdout)


def test_throttle_does_not_delay_the_pull_of_the_previous_value(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("other", b"other value")
    cluster.wait_until_clean()
    cluster.run("throttle", 1000)
    successor = get_voters(cluster)[1]
    apply_faults(cluster, "kill", successor)
    cluster.put_object("key", PREVIOUS_VALUE)
    apply_faults(cluster, "restart", successor)
    wait_until(lambda: cluster.run_json("status")["missing_count"] == 1, f"node {successor} lacks only the payload")
    apply_faults(cluster, "restart", damage_uncommitted_put(cluster))
    result = cluster.run("get", "other", "-", "--timeout-s", 30, check=False)
    assert_promise(result.stdout == b"other value", cluster.run("explain", 0).stdout)
