"""A put that fits beside the live objects must not get a node marked full, which lowers its share until `add`."""

import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4
from cluster.status_codes import OK
from promises.faults import apply_faults

OBJECT_COUNT = 660  # 79 MB, of which 43 MB stay.
OBJECT_BYTES = 120_000
LARGE_OBJECT_BYTES = 30 * 2**20


def put_after_deletes(cluster, restarts_nodes):
    keys = make_keys(OBJECT_COUNT, 16)
    with BulkClient(cluster, timeout_s=20) as client:
        # The metadata causes checkpoints, so a start does not replay these records into the cache.
        results = run_requests(lambda key: client.put_object(key, bytes(OBJECT_BYTES), b"m" * 1000), keys)
        assert count_codes(results) == {OK: OBJECT_COUNT}
        for node in range(3 if restarts_nodes else 0):
            apply_faults(cluster, "stop", node)
            apply_faults(cluster, "restart", node)
            cluster.wait_until_clean()
        assert set(run_requests(client.delete_object, keys[:300])) == {OK}
        time.sleep(3)
        code = client.put_object(b"large", bytes(LARGE_OBJECT_BYTES))
    time.sleep(2)  # For the nodes' next reports.
    load_percents = [node["load_percent"] for node in cluster.get_nodes().values()]
    assert_promise(code == OK and load_percents == [100] * 3, f"code {code}, load_percent {load_percents}")


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_deleted_uncached_objects_count_as_garbage(disk_directory, start_cluster, restarts_nodes):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=100 * 2**20, sync_delay_ms=20)
    put_after_deletes(cluster, restarts_nodes)


@pytest.mark.parametrize("size_mib", [160, 110])
def test_large_put_waits_for_garbage_collection(size_mib):
    with create_cluster_on_ext4(dict.fromkeys(range(3), size_mib)) as cluster:
        cluster.start(nodes=3, groups=1)
        put_after_deletes(cluster, restarts_nodes=False)
