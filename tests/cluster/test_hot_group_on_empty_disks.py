"""Concurrent puts to one of many groups succeed on small, empty file systems (P23)."""

import contextlib
import os

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4
from cluster.status_codes import OK

PAYLOAD = os.urandom(64 * 1024)
CLIENT_COUNT = 8


@pytest.mark.parametrize("group_count", [4, 1024])
def test_puts_to_one_key_succeed_on_empty_disks(group_count):
    with create_cluster_on_ext4({0: 128, 1: 128, 2: 128}) as cluster, contextlib.ExitStack() as stack:
        cluster.start(nodes=3, groups=group_count)
        cluster.apply_fault("slow-network", "all", network_delay_ms=20)
        clients = [stack.enter_context(BulkClient(cluster, 12)) for _ in range(CLIENT_COUNT)]

        def put_object(request_id):
            return clients[int(request_id, 16) % CLIENT_COUNT].put_object(b"playlist", PAYLOAD)

        results = run_requests(put_object, make_keys(500, 20), thread_count=64)
        assert_promise(set(results) == {OK}, count_codes(results))
