"""Large puts succeed or give code 6 while deletes and other puts keep the disks at their limit."""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise
from cluster.status_codes import NO_SPACE, OK

THREAD_COUNT = 48
DURATION_S = 40
SIZES = (2000, 20_000, 140_000, 300_000)


@pytest.mark.long
def test_no_put_times_out(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, capacity_bytes=25_000_000, sync_delay_ms=2)
    end_time = time.monotonic() + DURATION_S

    def send_requests(thread_index):
        generator = random.Random(thread_index)
        codes = collections.Counter()
        while time.monotonic() < end_time:
            key = b"%d/%d" % (thread_index, generator.randrange(10))
            if generator.random() < 0.25:
                client.delete_object(key)
            else:
                codes[client.put_object(key, bytes(generator.choice(SIZES)))] += 1
        return codes

    with BulkClient(cluster, 20) as client, ThreadPoolExecutor(THREAD_COUNT) as pool:
        codes = sum(pool.map(send_requests, range(THREAD_COUNT)), collections.Counter())
    assert_promise(set(codes) == {OK, NO_SPACE}, codes)
