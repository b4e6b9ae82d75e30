"""A healthy voter is still marked slow, so the limit on such marks leaves another voter's hung disk unmarked."""

import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.status_codes import OK

PAYLOAD = bytes(3_000_000)
MAX_WAIT_S = 4  # The client drops a voter that holds up the others for 0.15 s.


@pytest.mark.long
@pytest.mark.cores(2)
def test_large_puts_use_the_healthy_voter_that_is_marked_slow(start_cluster):
    cluster = start_cluster(nodes=3, groups=12)
    cluster.wait_until_clean()
    waits_s = []

    def put_object(key):
        start_time = time.monotonic()
        code = client.put_object(key, PAYLOAD)
        waits_s.append(time.monotonic() - start_time)
        return code

    with BulkClient(cluster) as client:
        cluster.apply_fault("block-disk", "node:2")
        assert client.put_object(b"key", b"value") == OK
        cluster.wait_for_node(2, slow=True)
        cluster.apply_fault("heal", "node:2")
        assert set(run_requests(put_object, make_keys(32, 16))) == {OK}  # The client learns of the mark.
        waits_s.clear()
        cluster.apply_fault("block-disk", "node:1")
        results = run_requests(put_object, make_keys(48, 16))
    cluster.apply_fault("heal", "node:1")
    assert set(results) == {OK}, count_codes(results)
    assert max(waits_s) < MAX_WAIT_S, f"the longest puts took {sorted(waits_s)[-5:]} s"
