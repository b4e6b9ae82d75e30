"""A listing must not call a group unavailable while that group commits writes, however slowly."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise

WRITER_COUNT = 12


@pytest.mark.parametrize("sync_delay_ms", [200, 2000])
def test_listing_succeeds_while_commits_are_slow(start_cluster, sync_delay_ms):
    cluster = start_cluster(nodes=3, racks=3, groups=3)
    cluster.wait_until_clean()
    for node in range(3):
        cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=sync_delay_ms)
    listings_ended = threading.Event()

    def put_objects(index):
        time.sleep(index * sync_delay_ms / 1000 / WRITER_COUNT)
        while not listings_ended.is_set():
            cluster.put_object(f"clip-{index}", b"data")

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(put_objects, index) for index in range(WRITER_COUNT)]
        try:
            cluster.put_object("first", b"data")
            results = [cluster.run("ls", check=False) for _ in range(3)]
            assert cluster.get_object("first") == b"data"
        finally:
            listings_ended.set()
        for writer in writers:
            writer.result()
    assert_promise(all(result.returncode == 0 for result in results), [result.stderr for result in results])
