"""Garbage collection takes the journal's newest segment, and reuses its file before the journal is written again."""

import time

import pytest

from cluster.bulk_client import run_requests
from cluster.known_issues import assert_promise
from promises.clients import NativeClient
from promises.faults import apply_faults
from promises.history import Outcome

CAPACITY_BYTES = 12 * 2**20
OBJECT_BYTES = 10_000
OBJECT_COUNT = 1075  # Leaves more than the reserve free, but less than the reserve and the headroom.
OBJECTS_PER_SEGMENT = 13
IDLE_S = 0.8  # Enough for the collection, and less than the delay of a commit notice.


@pytest.mark.parametrize(
    "capacity_bytes",
    [
        2 * CAPACITY_BYTES,  # The control: with free space, no open segment is collected.
        CAPACITY_BYTES,
    ],
)
@pytest.mark.parametrize("replaces_disk", [False, True])
def test_write_after_a_collection_keeps_the_survivors(disk_directory, start_cluster, capacity_bytes, replaces_disk):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=capacity_bytes)
    client = NativeClient(cluster.config_path, 10_000)
    values = {}

    def put_value(key, size):
        values[key] = f"{key}:{size}"
        assert client.put(key, values[key], None).outcome is Outcome.OK

    try:
        for index in range(OBJECT_COUNT):
            put_value(f"key-{index}", OBJECT_BYTES)
        for node in range(3):  # With an empty record cache, only a checkpoint finds the garbage of an overwrite.
            apply_faults(cluster, "stop", node)
            apply_faults(cluster, "restart", node)
            cluster.wait_until_clean()
        primary = cluster.run_json("locate", "key")["primary"]
        for _ in range(5):  # Starts a new journal segment.
            put_value("hot", 5000)
        time.sleep(IDLE_S)
        for segment in range(20):
            put_value(f"key-{segment * OBJECTS_PER_SEGMENT}", 0)
        for size in (17_000, 0, 0):  # Enough garbage for the collection of the open segment.
            put_value("hot", size)
        time.sleep(IDLE_S)
        if replaces_disk:
            cluster.replace_disk(primary)
        put_value("last", 1)
        time.sleep(2)  # For an audit of the files.
        lost_keys = run_requests(lambda key: int(client.get(key).value != values[key]), values, False, 32).get(1)
    finally:
        client.close()
    assert_promise(not lost_keys, f"unreadable: {lost_keys}")
    damaged_nodes = [node for node in range(3) if "too short" in cluster.read_log(f"node-{node}")]
    assert_promise(not damaged_nodes, f"the nodes {damaged_nodes} have truncated a segment")
