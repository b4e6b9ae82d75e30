"""A cluster becomes clean again after `add` has undone a drain that filled a disk."""

import os

import pytest

from cluster.bulk_client import BulkClient, count_codes, run_requests
from cluster.known_issues import assert_promise
from cluster.status_codes import OK


@pytest.mark.parametrize("key_count", [2300, 2900])
def test_cluster_is_clean_after_an_undone_drain(start_cluster, key_count):
    """With 2,900 keys, node 0 has space for only about 5 groups beside the 16 that it still holds."""
    cluster = start_cluster(nodes=6, racks=3, groups=32, capacity_bytes=100_000_000)
    keys = [b"key-%d" % index for index in range(key_count)]
    with BulkClient(cluster) as client:
        results = run_requests(lambda key: client.put_object(key, os.urandom(50_000)), keys)
    assert set(results) == {OK}, count_codes(results)
    cluster.wait_until_clean()
    cluster.run("drain", "node:0")
    cluster.run("wait-clean", "--timeout-s=10", check=False)  # Node 3 fills up.
    cluster.run("add", "node:0")
    result = cluster.run("wait-clean", "--timeout-s=30", check=False)
    assert_promise(result.returncode == 0, result.stderr)
