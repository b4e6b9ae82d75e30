"""A scan of the feed defers the purge of tombstones, which may fill the disks meanwhile."""

import concurrent.futures
import subprocess
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import delete_objects, wait_for_promise
from cluster.harness import wait_until
from cluster.index_servers import put_keys
from cluster.processes import kill_child
from cluster.status_codes import NO_SPACE, OK

KEY_SIZE = 1000
KEPT_KEYS = make_keys(4000, KEY_SIZE, b"kept")


def read_slowly(stream):
    """Takes a page of 1,000 changes in about 2.5 s, which renews the deferral."""
    while stream.read(40_000):
        time.sleep(0.1)


@pytest.mark.long
def test_deletes_succeed_during_a_scan_and_space_returns_after_it(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=24_000_000)
    put_keys(cluster, KEPT_KEYS)
    with BulkClient(cluster) as client, concurrent.futures.ThreadPoolExecutor(1) as pool:

        def put_and_delete_keys():
            """Returns the result codes of the puts."""
            keys = make_keys(300, KEY_SIZE, b"%d" % time.monotonic_ns())
            results = run_requests(lambda key: client.put_object(key, b""), keys)
            if OK in results:
                delete_objects(client, results[OK])
            return set(results)

        command = cluster.start_command("changes", stdout=subprocess.PIPE)
        try:
            assert command.stdout.read(1)
            pool.submit(read_slowly, command.stdout)
            wait_until(lambda: NO_SPACE in put_and_delete_keys(), "the tombstones fill the disks")
            delete_objects(client, KEPT_KEYS[:100])
            assert client.get_object(KEPT_KEYS[-1]) == b"value"
        finally:
            kill_child(command)
        wait_for_promise(lambda: put_and_delete_keys() == {OK}, "the tombstones of an ended scan keep the disks full")
