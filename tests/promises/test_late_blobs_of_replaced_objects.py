"""A voter completes the blobs of acknowledged puts after it has applied, or skipped, their replacements."""

import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults

CAPACITY_BYTES = 24 * 2**20
OBJECT_BYTES = 250_000
KEY_COUNT = 6
ROUND_COUNT = 40
MAX_USED_BYTES = CAPACITY_BYTES // 4  # Four times the live bytes.
RELEASE_TIMEOUT_S = 25  # Replaced blobs are removed after 10 s, and unused ones after 300 s.


def has_released_blobs(nodes):
    return all(node["used_bytes"] < MAX_USED_BYTES and not node["full"] for node in nodes)


@pytest.mark.parametrize("pauses_follower", [False, True])
def test_overwrites_do_not_fill_a_paused_follower(start_cluster, pauses_follower):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=CAPACITY_BYTES)
    cluster.wait_until_clean()
    paused_nodes = [(cluster.run_json("locate", "key")["primary"] + 1) % 3] if pauses_follower else []
    keys = make_keys(KEY_COUNT, 16)
    with BulkClient(cluster) as client:

        def overwrite_keys(round_count):
            for _ in range(round_count):
                assert set(run_requests(lambda key: client.put_object(key, bytes(OBJECT_BYTES)), keys)) == {OK}

        overwrite_keys(1)
        for _ in range(3):
            apply_faults(cluster, "pause", *paused_nodes)
            overwrite_keys(ROUND_COUNT)
            apply_faults(cluster, "resume", *paused_nodes)
            for node in paused_nodes:
                cluster.wait_for_node(node, up=True)
            overwrite_keys(ROUND_COUNT)
        deadline = time.monotonic() + RELEASE_TIMEOUT_S
        while not has_released_blobs(nodes := list(cluster.get_nodes().values())) and time.monotonic() < deadline:
            time.sleep(0.2)
    usage = [(node["used_bytes"], node["full"], node["load_percent"]) for node in nodes]
    explanation = cluster.run("explain", 0).stdout.decode()
    assert_promise(has_released_blobs(nodes), f"(used_bytes, full, load_percent) of each node: {usage}\n{explanation}")
