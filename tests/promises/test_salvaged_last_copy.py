"""A node loses records while it has the only payloads, since the other two disks were replaced and are still pulling.

The others have every record, so the rebuild of the damaged copy must give each one its payload again.
"""

import os
import shutil

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults, drain_before_payloads_move
from promises.stores import CAPACITY_BYTES, collect_segments, read_segments
from promises.test_salvaged_duplicate_indexes import MARKER, move_primary, zero_batch_header

SIZES = {"file": 2_000_000, "packed": 200_000, "inline": 4096}


def fill_segment(cluster):
    with BulkClient(cluster) as client:
        assert all(client.put_object(b"garbage", bytes(120_000)) == OK for _ in range(20))


def truncate_puts(cluster, primary, others, keys, padding_count=0):
    """Leaves a put of each of `keys` in the journal of `primary`, which a later term truncates.

    `padding_count` truncated puts of 120,000 bytes follow them.
    """
    move_primary(cluster, primary)
    with BulkClient(cluster, timeout_s=1) as client:
        assert client.put_object(b"first", b"value") == OK
        apply_monitor_faults(cluster, "pause")
        apply_faults(cluster, "kill", *others)
        assert OK not in run_requests(lambda key: client.put_object(key.encode(), b"never committed"), keys, False)
        assert OK not in [client.put_object(b"garbage", bytes(120_000)) for _ in range(padding_count)]
    apply_faults(cluster, "kill", primary)
    assert read_segments(cluster, primary).count(b"never committed") >= len(keys)
    apply_monitor_faults(cluster, "resume")
    apply_faults(cluster, "restart", *others)
    assert cluster.get_object("first") == b"value"
    apply_faults(cluster, "restart", primary)
    cluster.wait_until_clean()


def wait_until_voter(cluster, node):
    cluster.wait_for_node(node, up=True, generation=2)

    def has_caught_up():
        descriptions = {member["node"]: member["description"] for member in cluster.run_json("explain", 0)["members"]}
        return descriptions[node].startswith(("voter, following", "primary, serving"))

    wait_until(has_caught_up, f"node {node} votes again", 30)


def assert_values_are_readable(cluster, values):
    results = {key: cluster.run("get", key, "-", "--timeout-s", 2, check=False) for key in values}
    errors = {key: result.stderr for key, result in results.items() if result.stdout != values[key]}
    assert_promise(not errors, errors)


def store_values(cluster):
    """Returns the values, which a throttled node does not pull for minutes."""
    cluster.put_object("marker", MARKER)
    fill_segment(cluster)
    for index in range(4):  # The throttled pulls do not get past these.
        cluster.put_object(f"backlog-{index}", bytes(100_000))
    fill_segment(cluster)
    values = {key: os.urandom(size) for key, size in SIZES.items()}
    for key, value in values.items():
        cluster.put_object(key, value)
    cluster.wait_until_clean()
    return values


@pytest.mark.parametrize("damage, has_truncated_puts", [("index", False), ("index", True), ("batch", True)])
def test_rebuild_keeps_the_last_payloads(start_cluster, damage, has_truncated_puts):
    holder, others = 0, [1, 2]
    cluster = start_cluster(nodes=3, groups=1, primary=holder, capacity_bytes=CAPACITY_BYTES)
    values = store_values(cluster)
    if damage == "index":
        # The first segment names the group's blob directory.
        collect_segments(cluster, holder, MARKER, values["inline"])
    if has_truncated_puts:
        truncate_puts(cluster, holder, others, values)
    cluster.run("throttle", 1000)
    for node in others:
        cluster.replace_disk(node)
        wait_until_voter(cluster, node)

    apply_faults(cluster, "kill", holder)
    assert not any(values["inline"] in read_segments(cluster, node) for node in others)
    if damage == "index":
        shutil.rmtree(cluster.directory / f"node-{holder}/data/index")
    else:
        zero_batch_header(cluster, holder)
    apply_faults(cluster, "restart", holder)
    wait_until_voter(cluster, holder)
    cluster.run("throttle", 0)
    cluster.run("wait-clean", "--timeout-s", 15, check=False)
    assert_values_are_readable(cluster, values)


def test_drained_node_serves_the_last_payloads(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, groups=1, capacity_bytes=CAPACITY_BYTES)
    values = store_values(cluster)
    holder, *others = cluster.run_json("locate", "key")["voters"]
    collect_segments(cluster, holder, MARKER, values["inline"])
    cluster.run("throttle", 1000)
    drain_before_payloads_move(cluster, holder)
    for node in others:
        cluster.replace_disk(node)
        wait_until_voter(cluster, node)
    apply_faults(cluster, "kill", holder)
    shutil.rmtree(cluster.directory / f"node-{holder}/data/index")
    apply_faults(cluster, "restart", holder)
    cluster.run("throttle", 0)
    cluster.run("wait-clean", "--timeout-s", 15, check=False)
    assert_values_are_readable(cluster, values)


def test_unclaimed_garbage_does_not_block_a_rebuild(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, eviction_delay_ms=60_000)
    keys = make_keys(1500, 20)

    def put_objects(keys):
        with BulkClient(cluster) as client:
            assert set(run_requests(lambda key: client.put_object(key, bytes(4096)), keys)) == {OK}

    cluster.put_object("marker", MARKER)
    put_objects(keys * 2)  # Too little garbage for a collection.
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", 0)
    put_objects(keys[:100])
    zero_batch_header(cluster, 0)
    cluster.start(capacity_bytes=len(read_segments(cluster, 0)))  # Applies only to the stopped node.
    result = cluster.run("wait-clean", "--timeout-s", 20, check=False)
    assert_promise(result.returncode == 0, cluster.run("explain", 0).stdout)


def test_unclaimed_blobs_do_not_block_a_rebuild(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, eviction_delay_ms=60_000)
    keys = [f"blob-{index}" for index in range(5)]
    cluster.put_object("first", b"value")
    cluster.wait_until_clean()
    cluster.put_object("marker", MARKER)
    for key in keys:
        cluster.put_object(key, bytes(SIZES["file"]))
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", 0)
    with BulkClient(cluster) as client:  # Their records fill several pages, and are skipped in the first pass.
        assert set(run_requests(lambda key: client.put_object(key, b"value"), make_keys(400, 20))) == {OK}
    for key in keys:
        cluster.run("rm", key)
    zero_batch_header(cluster, 0)
    cluster.start(capacity_bytes=len(keys) * SIZES["file"])  # Applies only to the stopped node.
    cluster.wait_for_node(0, up=True, generation=2)
    result = cluster.run("wait-clean", "--timeout-s", 30, check=False)
    assert_promise(result.returncode == 0, cluster.run("explain", 0).stdout)


def test_declare_lost_prefers_a_survivor_to_a_truncated_entry_with_its_index(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=CAPACITY_BYTES)
    cluster.put_object("live", os.urandom(100_000))  # Keeps the first segment from being collected.
    cluster.wait_until_clean()
    holder = cluster.run_json("locate", "key")["primary"]
    others = [node for node in range(3) if node != holder]
    truncate_puts(cluster, holder, others, [f"truncated/{index}" for index in range(16)])
    for _ in range(3):  # These fill the segment of the truncated entries.
        cluster.put_object("garbage", bytes(120_000))
    values = {f"acknowledged/{index}": os.urandom(500) for index in range(3)}
    for key, value in values.items():
        cluster.put_object(key, value)
    cluster.wait_until_clean()
    collect_segments(cluster, holder, *values.values())
    apply_faults(cluster, "kill", holder, *others)
    assert b"never committed" in read_segments(cluster, holder)
    shutil.rmtree(cluster.directory / f"node-{holder}/data/index")
    apply_faults(cluster, "wipe", *others)
    apply_faults(cluster, "restart", holder, *others)
    wait_until(lambda: b"1 groups restart" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")
    assert_values_are_readable(cluster, values)
