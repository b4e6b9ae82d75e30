"""A burst of concurrent puts that exceeds the free space leaves the stores able to delete (P12)."""

import os

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import delete_objects
from cluster.mounts import create_cluster_on_ext4
from cluster.status_codes import OK

PAYLOAD = os.urandom(128 * 1024)  # The largest inline payload.
BURST_PUT_COUNT = 128


@pytest.mark.parametrize("first_size_mib, group_count", [(32, 4), (32, 16), (64, 1)])
def test_objects_can_be_deleted_after_a_burst(first_size_mib, group_count):
    with create_cluster_on_ext4({0: first_size_mib, 1: 32, 2: 32}) as cluster:
        cluster.start(nodes=3, groups=group_count)
        with BulkClient(cluster) as client, BulkClient(cluster, 20) as burst_client:
            keys = make_keys(140, 20)
            assert set(run_requests(lambda key: client.put_object(key, PAYLOAD), keys, thread_count=4)) == {OK}
            cluster.apply_fault("slow-network", "all", network_delay_ms=50)
            burst_keys = make_keys(BURST_PUT_COUNT, 20, b"burst")
            run_requests(lambda key: burst_client.put_object(key, PAYLOAD), burst_keys, False, BURST_PUT_COUNT)
            cluster.apply_fault("heal", "all")
            delete_objects(client, keys)
