"""A read that fails on the nodes says nothing about their copies, so it must not be reported as lost data."""

import ctypes
import os
import resource

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise
from cluster.status_codes import CORRUPTED

PAYLOAD = os.urandom(20 << 20)


def get_object(client, key):
    """Returns the result code, and the value or the error message."""
    data, size = ctypes.c_void_p(), ctypes.c_size_t()
    arguments = (key, ctypes.c_size_t(len(key)), ctypes.byref(data), ctypes.byref(size))
    if code := client.library.kaskade_get(client.handle, *arguments):
        return code, client.library.kaskade_last_error()
    value = ctypes.string_at(data, size.value)
    client.library.kaskade_free(data)
    return code, value


def test_intact_object_is_not_reported_as_lost_while_nodes_cannot_open_files(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", PAYLOAD)
    cluster.wait_until_clean()
    pids = [cluster.get_pid(f"node-{node}") for node in range(3)]
    limits = resource.prlimit(pids[0], resource.RLIMIT_NOFILE)
    with BulkClient(cluster, timeout_s=8) as client:
        # This opens both connections to each node.
        for _ in range(20):
            assert client.put_object(b"other", PAYLOAD[:3 << 20]) == 0
            assert get_object(client, b"other")[0] == 0
        cluster.wait_until_clean()  # A put is acknowledged while the third voter may still write it.
        for pid in pids:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        code, result = get_object(client, b"key")
        for pid in pids:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        assert get_object(client, b"key") == (0, PAYLOAD)
    assert_promise(code != CORRUPTED, result[:300])
