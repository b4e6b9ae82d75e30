"""A scan of the feed defers the purge of tombstones, but not until they fill the disks."""

import concurrent.futures
import subprocess
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import delete_objects
from cluster.harness import wait_until
from cluster.index_servers import put_keys
from cluster.processes import kill_child
from cluster.status_codes import OK, UNAVAILABLE

KEY_SIZE = 1000
KEPT_KEYS = make_keys(4000, KEY_SIZE, b"kept")


def read_slowly(stream):
    """Takes a page of 1,000 changes in about 2.5 s, which renews the deferral."""
    while stream.read(40_000):
        time.sleep(0.1)


@pytest.mark.long
def test_slow_scan_fails_instead_of_the_puts(start_cluster):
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

        command = cluster.start_command("changes", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            assert command.stdout.read(1)
            pool.submit(read_slowly, command.stdout)
            # Their tombstones would take 90 MB.
            for _ in range(100):
                assert put_and_delete_keys() == {OK}
            wait_until(lambda: put_and_delete_keys() != {OK} or command.poll() is not None, "the scan ends")
            assert command.poll() == UNAVAILABLE
            assert b"group 0 has purged its tombstones" in command.stderr.read()
            delete_objects(client, KEPT_KEYS[:100])
            assert client.get_object(KEPT_KEYS[-1]) == b"value"
        finally:
            kill_child(command)
