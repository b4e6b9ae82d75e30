"""A voter does not give all its payloads up for a program that takes each block that it frees."""

import os
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, get_data_directory, keep_file_systems_full
from cluster.status_codes import OK
from promises.faults import get_missing_counts

FULL_NODE = 2
OBJECT_COUNT = 100
OBJECT_SIZE = 300_000  # The node's reserve holds three.
DURATION_S = 60


@pytest.mark.long
def test_voter_keeps_most_payloads():
    with create_cluster_on_ext4({FULL_NODE: 64}) as cluster:
        cluster.start(nodes=3, groups=1)
        with BulkClient(cluster) as client:
            data = os.urandom(OBJECT_SIZE)
            assert set(run_requests(lambda key: client.put_object(key, data), make_keys(OBJECT_COUNT, 20))) == {OK}
            cluster.wait_until_clean()
            with keep_file_systems_full([get_data_directory(cluster, FULL_NODE)], interval_s=0.05):
                for key in make_keys(DURATION_S * 20, 1000):
                    assert client.put_object(key, b"") == OK
                    time.sleep(0.05)
                missing_count = get_missing_counts(cluster, 0)[FULL_NODE]
        assert_promise(0 < missing_count < OBJECT_COUNT / 3, f"the node has evicted {missing_count} payloads")
