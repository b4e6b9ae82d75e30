"""Deletes free the file systems that another program has filled."""

import contextlib
import os
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.full_stores import delete_objects, put_past_full_voter, wait_for_promise
from cluster.mounts import fill_file_system, get_data_directory, mount_ext4, mount_xfs
from cluster.status_codes import NOT_FOUND, OK

PAYLOAD = os.urandom(8192)


@pytest.mark.parametrize("absent_key_count", [0, pytest.param(50_000, marks=pytest.mark.long)])
@pytest.mark.parametrize("mount", [mount_ext4, mount_xfs])
def test_deletes_free_filled_file_systems(unstarted_cluster, mount, absent_key_count):
    """XFS creates no file unless hundreds of KiB are free. Deletes of absent keys free nothing, and may fail."""
    cluster, keys = unstarted_cluster, make_keys(6000, 16)
    with contextlib.ExitStack() as stack:
        directories = [stack.enter_context(mount(get_data_directory(cluster, node), 300)) for node in range(3)]
        cluster.start(nodes=3, groups=8)
        client = stack.enter_context(BulkClient(cluster, timeout_s=20))
        put_past_full_voter(keys, lambda key: client.put_object(key, PAYLOAD))
        for directory in directories:
            fill_file_system(directory)
        time.sleep(2)
        results = run_requests(
            lambda key: OK if (code := client.delete_object(key)) == NOT_FOUND else code,
            make_keys(absent_key_count, 16, b"absent"),
        )
        print("deletes of absent keys:", count_codes(results))
        delete_objects(client, keys[1:])
        assert client.get_object(keys[0]) == PAYLOAD
        wait_for_promise(lambda: client.put_object(b"later", PAYLOAD) == OK, "puts are refused after the deletes")
