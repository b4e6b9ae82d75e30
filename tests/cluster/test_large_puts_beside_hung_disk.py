"""Puts above the inline limit do not wait for a voter whose disk hangs. The client drops it after 0.15 s."""

import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.status_codes import OK

pytestmark = pytest.mark.long


def measure_puts(client, keys, size):
    """Returns the sorted waits of the concurrent puts, which must all succeed."""
    payload, waits_s = bytes(size), []

    def put_object(key):
        start_time = time.monotonic()
        code = client.put_object(key, payload)
        waits_s.append(time.monotonic() - start_time)
        return code

    results = run_requests(put_object, keys)
    assert set(results) == {OK}, count_codes(results)
    return sorted(waits_s)


@pytest.mark.cores(3)
def test_large_puts_do_not_wait_for_a_hung_disk(start_cluster):
    """The puts exceed the node's limit of staged bytes."""
    cluster = start_cluster(nodes=3, groups=12)
    cluster.wait_until_clean()
    with BulkClient(cluster) as client:
        cluster.apply_fault("block-disk", "node:1")
        waits_s = measure_puts(client, [b"clip-%d" % (index % 50) for index in range(1500)], 1_000_000)
    assert waits_s[-1] < 1.5, f"the longest puts took {waits_s[-5:]} s"


@pytest.mark.cores(2)
def test_large_puts_use_the_healthy_voter_that_is_marked_slow(start_cluster):
    """The limit on slow marks leaves the hung disk unmarked."""
    cluster = start_cluster(nodes=3, groups=12)
    cluster.wait_until_clean()
    with BulkClient(cluster) as client:
        cluster.apply_fault("block-disk", "node:2")
        assert client.put_object(b"key", b"value") == OK
        cluster.wait_for_node(2, slow=True)
        cluster.apply_fault("heal", "node:2")
        measure_puts(client, make_keys(32, 16), 3_000_000)  # The client learns of the mark.
        cluster.apply_fault("block-disk", "node:1")
        waits_s = measure_puts(client, make_keys(48, 16), 3_000_000)
    assert waits_s[-1] < 4, f"the longest puts took {waits_s[-5:]} s"
