"""A burst of one put for each of many groups leaves equal, nearly full file systems able to delete (P12)."""

import os

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import delete_objects
from cluster.mounts import create_cluster_on_ext4
from cluster.status_codes import OK

PAYLOAD = os.urandom(128 * 1024)  # The largest inline payload.
GROUP_COUNT = 512


@pytest.mark.parametrize("thread_count", [4, 512])
def test_objects_can_be_deleted_after_a_burst_in_many_groups(thread_count):
    with create_cluster_on_ext4({0: 32, 1: 32, 2: 32}) as cluster:
        cluster.start(nodes=3, groups=GROUP_COUNT)
        with BulkClient(cluster, 15) as client:
            keys = make_keys(140, 20)
            assert set(run_requests(lambda key: client.put_object(key, PAYLOAD), keys, thread_count=4)) == {OK}
            cluster.apply_fault("slow-network", "all", network_delay_ms=50)
            burst_keys = make_keys(GROUP_COUNT, 20, b"burst")
            run_requests(lambda key: client.put_object(key, PAYLOAD), burst_keys, True, thread_count)
            cluster.apply_fault("heal", "all")
            delete_objects(client, keys)
