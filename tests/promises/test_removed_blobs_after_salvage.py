"""A replay releases blobs again whose files are gone. They must not fill the store of a damaged group."""

import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults
from promises.test_salvaged_duplicate_indexes import MARKER, zero_batch_header

CAPACITY_BYTES = 100_000_000
BLOB_BYTES = 2_000_000


@pytest.mark.parametrize("damages_batch", [False, True])
def test_removed_blobs_do_not_fill_a_salvaged_store(start_cluster, damages_batch):
    # With this delay, the rebuild outlasts a measurement of the free space.
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=CAPACITY_BYTES, network_delay_ms=10)
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, b"value"), make_keys(15_000, 20), True, 256)) == {OK}
        for _ in range(70):
            assert client.put_object(b"blob", bytes(BLOB_BYTES)) == OK
            time.sleep(0.05)
    blob_directory = cluster.directory / "node-0/data/blobs"
    wait_until(lambda: len(list(blob_directory.glob("[0-9]*/*"))) == 1, "the replaced blobs are removed")
    cluster.put_object("marker", MARKER)
    cluster.wait_until_clean()
    cluster.put_object("last", b"value")
    cluster.wait_until_clean()
    assert cluster.get_node_status(0)["load_percent"] == 100

    apply_faults(cluster, "kill", 0)
    if damages_batch:
        zero_batch_header(cluster, 0)
    apply_faults(cluster, "restart", 0)
    cluster.wait_for_node(0, up=True, generation=1 + damages_batch)
    cluster.wait_until_clean()
    status = cluster.get_node_status(0)
    assert_promise(not status["full"] and status["load_percent"] == 100, status)
