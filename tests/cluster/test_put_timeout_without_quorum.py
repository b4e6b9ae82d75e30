"""P23: a large put times out if two voters of its group fail, although the map has them as up."""

import contextlib
import ctypes
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from cluster.c_api import load_library
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, apply_monitor_faults

INLINE_SIZE = 100_000
BLOB_SIZE = 200_000
TIMEOUT_S = 3
TIMEOUT_COUNT = 5


@contextlib.contextmanager
def open_client(cluster):
    """Yields a function that puts `size` bytes under the key of a result of `locate`, and returns the result code."""
    library, client = load_library(), ctypes.c_void_p()
    assert library.kaskade_open_with_timeout(bytes(cluster.config_path), 1000 * TIMEOUT_S, ctypes.byref(client)) == 0

    def put_object(row, size):
        key = row["key"].encode()
        return library.kaskade_put(client, key, ctypes.c_size_t(len(key)), bytes(size), ctypes.c_size_t(size))

    try:
        yield put_object
    finally:
        library.kaskade_close(client)


def list_followers(row):
    return [node for node in row["voters"] if node != row["primary"]]


def assert_put_times_out(cluster, put_object, row, size, other_row=None):
    """Puts under the key of `other_row` meanwhile. Heals the followers of `row` afterwards, which ends the put."""
    with ThreadPoolExecutor(1) as executor:
        put = executor.submit(put_object, row, size)
        for _ in range(2 * TIMEOUT_COUNT * TIMEOUT_S):
            if wait([put], timeout=0.5).done:
                break
            if other_row:
                put_object(other_row, BLOB_SIZE)
        has_ended = put.done()
        apply_faults(cluster, "restart", *list_followers(row))
    assert_promise(has_ended, f"no result after {TIMEOUT_COUNT} timeouts of {TIMEOUT_S} s")
    assert put.result() in (4, 5)


@pytest.mark.parametrize("size", [INLINE_SIZE, BLOB_SIZE])
def test_put_times_out_beside_paused_followers(start_cluster, size):
    cluster = start_cluster(nodes=3, racks=3, groups=4)
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "clip")
    with open_client(cluster) as put_object:
        assert put_object(row, BLOB_SIZE) == 0
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "pause", *list_followers(row))
        assert_put_times_out(cluster, put_object, row, size)


@pytest.mark.parametrize("has_other_puts", [False, True])
def test_put_times_out_beside_hung_disks(start_cluster, has_other_puts):
    cluster = start_cluster(nodes=6, racks=6, groups=48)
    cluster.wait_until_clean()
    rows = [cluster.run_json("locate", index) for index in range(50)]
    row, other_row = next((first, second) for first in rows for second in rows
                          if first["primary"] == second["primary"]
                          and not set(list_followers(first)) & set(second["voters"]))
    with open_client(cluster) as put_object:
        assert put_object(row, BLOB_SIZE) == put_object(other_row, BLOB_SIZE) == 0
        for node in list_followers(row):
            cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=60_000)
        assert_put_times_out(cluster, put_object, row, BLOB_SIZE, other_row if has_other_puts else None)
