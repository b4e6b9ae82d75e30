"""Listings of uploads do not keep an empty bucket from being deleted."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from s3.endpoint import run_gateway

POLLER_COUNT = 4


@pytest.mark.parametrize("has_trigger", [False, True])
def test_empty_bucket_is_deleted_while_it_is_listed(start_cluster, has_trigger):
    """The control lists the objects."""
    cluster = start_cluster(nodes=3, sync_delay_ms=8, network_delay_ms=1, s3=True)
    stopped = threading.Event()
    with run_gateway(cluster, thread_count=2) as (endpoint, _), ThreadPoolExecutor(POLLER_COUNT + 1) as pool:

        def poll_listing():
            while not stopped.wait(0.005):
                status, body = endpoint.send_signed("GET", "/clips?uploads=" if has_trigger else "/clips", {})
                assert status in (200, 404), body

        assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
        pollers = [pool.submit(poll_listing) for _ in range(POLLER_COUNT)]
        time.sleep(0.5)
        deletion = pool.submit(endpoint.send_signed, "DELETE", "/clips", {})
        has_ended = bool(wait([deletion], timeout=10).done)
        stopped.set()
        for poller in pollers:
            poller.result()
    assert has_ended and deletion.result()[0] == 204, (has_ended, deletion.result())
