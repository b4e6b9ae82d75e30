"""P9: a node scrubs its payloads, even if it restarts every few minutes."""

import time

import pytest

from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory
from promises.faults import apply_faults

RESTART_INTERVAL_S = 220
INTERVAL_COUNT = 3  # Together they exceed DiskStoreOptions::scrub_interval by 60 s.
# Each damaged node has its own object, since a repair reads, and so verifies, the copy of another node.
DATA_BY_NODE = {node: bytes([node + 1]) * (2 << 20) for node in (0, 1)}


def list_intact_blobs(cluster, node):
    paths = get_data_directory(cluster, node).glob("blobs/0*/*")
    return [path for path in paths if path.read_bytes().startswith(DATA_BY_NODE[node])]


@pytest.mark.long
def test_restarting_node_repairs_a_damaged_blob(start_cluster):
    """Node 1 is the control, and does not restart."""
    cluster = start_cluster(nodes=3, groups=1)
    for node, data in DATA_BY_NODE.items():
        cluster.put_object(f"key-{node}", data)
    cluster.wait_until_clean()
    for node in DATA_BY_NODE:
        (path,) = list_intact_blobs(cluster, node)
        with path.open("r+b") as file:
            file.seek(100_000)
            file.write(b"b")
    for index in range(INTERVAL_COUNT):
        if index > 0:
            for action in ("stop", "restart"):
                apply_faults(cluster, action, 0)
        time.sleep(RESTART_INTERVAL_S)
    assert list_intact_blobs(cluster, 1)
    assert_promise(list_intact_blobs(cluster, 0), "node 0 still has its damaged blob")
