"""Puts above the inline limit do not wait for a voter whose disk hangs, however many bytes it has received since."""

import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, run_requests
from cluster.status_codes import OK

PAYLOAD = bytes(1_000_000)
PUT_COUNT = 1500
MAX_WAIT_S = 1.5  # The client drops a voter that holds up the others for 0.15 s.


@pytest.mark.long
@pytest.mark.cores(3)
def test_large_puts_do_not_wait_for_a_hung_disk(start_cluster):
    cluster = start_cluster(nodes=3, groups=12)
    cluster.wait_until_clean()
    waits_s = []

    def put_object(key):
        start_time = time.monotonic()
        code = client.put_object(key, PAYLOAD)
        waits_s.append(time.monotonic() - start_time)
        return code

    with BulkClient(cluster) as client:
        cluster.apply_fault("block-disk", "node:1")
        results = run_requests(put_object, [b"clip-%d" % (index % 50) for index in range(PUT_COUNT)])
    cluster.apply_fault("heal", "node:1")
    assert set(results) == {OK}, count_codes(results)
    assert max(waits_s) < MAX_WAIT_S, f"the longest puts took {sorted(waits_s)[-5:]} s"
