"""The file of the survivor segment that garbage collection still appends to is deleted."""

import contextlib
import os
import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.harness import wait_until
from cluster.status_codes import OK
from promises.faults import apply_faults
from promises.stores import CAPACITY_BYTES, list_segments
from promises.test_salvaged_duplicate_indexes import move_primary
from promises.test_salvaged_last_copy import assert_values_are_readable, wait_until_voter

HOLDER, OTHERS = 0, [1, 2]


def write_garbage(cluster):
    with BulkClient(cluster) as client:
        assert all(client.put_object(b"garbage", bytes(size)) == OK for size in [20_000] * 5 + [0, 0])


def move_payload(cluster, payload):
    """Returns the path of the survivor segment with `payload`."""

    def find_survivor_paths():
        paths = [path for path in list_segments(cluster, HOLDER) if path.name >= "8"]
        with contextlib.suppress(FileNotFoundError):
            return [path for path in paths if payload in path.read_bytes()]

    apply_faults(cluster, "fill-disk", HOLDER)  # Starts a garbage collection.
    paths = wait_until(find_survivor_paths, "the payload is in a survivor segment", 20)
    apply_faults(cluster, "heal", HOLDER)
    time.sleep(2)  # For a checkpoint, and a measurement of the free space.
    return paths[-1]


@pytest.mark.parametrize("deletes_file", [False, True])
def test_payloads_moved_after_the_deletion_are_readable(start_cluster, deletes_file):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    first_value = os.urandom(1000)
    cluster.put_object("first", first_value)
    write_garbage(cluster)
    cluster.wait_until_clean()
    path = move_payload(cluster, first_value)
    cluster.wait_for_node(HOLDER, full=False)
    move_primary(cluster, HOLDER)
    assert all(cluster.get_object("first") == first_value for _ in range(10))  # Opens the segment.
    if deletes_file:
        path.unlink()
        wait_until(lambda: "absent or too short" in cluster.read_log(f"node-{HOLDER}"), "an audit finds the loss")
    for index in range(4):  # The throttled pulls do not get past these.
        cluster.put_object(f"backlog-{index}", bytes(2_000_000))
    values = {f"key-{index}": os.urandom(4096) for index in range(3)}
    for key, value in values.items():
        cluster.put_object(key, value)
    write_garbage(cluster)
    cluster.wait_until_clean()

    cluster.run("throttle", 1000)
    for node in OTHERS:
        cluster.replace_disk(node)
        wait_until_voter(cluster, node)
    move_payload(cluster, values["key-2"])
    cluster.run("throttle", 0)
    cluster.run("wait-clean", "--timeout-s", 10, check=False)
    assert_values_are_readable(cluster, values)
