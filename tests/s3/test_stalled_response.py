"""P75: TCP hides a reader's progress until a sixteenth of its buffer is free, and a fast start enlarges that."""

import time

import pytest

from cluster.known_issues import assert_promise, mark_known_issue
from promises.markers import requires_rounds
from s3.endpoint import MIB, run_gateway
from s3.test_slow_transfers import read_response, start_request

STALL_TIMEOUT_S = 2
OBJECT_SIZE = 96 * MIB
FAST_START_SIZE = 32 * MIB


@pytest.fixture
def download(s3_cluster, s3, bucket):
    """A response of which FAST_START_SIZE bytes have been read."""
    s3.put_object(Bucket=bucket, Key="clip", Body=bytes(OBJECT_SIZE))
    with run_gateway(s3_cluster, f"--stall-timeout-s={STALL_TIMEOUT_S}") as (endpoint, _):
        with start_request(endpoint, "GET", f"/{bucket}/clip", {}) as connection:
            response = read_response(connection)
            assert len(response.read(FAST_START_SIZE)) == FAST_START_SIZE
            yield response


@requires_rounds
def test_reader_that_slows_down_is_not_disconnected(download):
    size = FAST_START_SIZE
    for _ in range(120):
        size += len(download.read(32_000))
        time.sleep(0.1)
    assert size + len(download.read(OBJECT_SIZE)) == OBJECT_SIZE


@mark_known_issue("the gateway cannot tell a stalled reader from a slow one", is_certain=False)
def test_stalled_response_ends_after_the_stall_timeout(download):
    time.sleep(4 * STALL_TIMEOUT_S)
    size = FAST_START_SIZE + len(download.read(OBJECT_SIZE))
    assert_promise(size < OBJECT_SIZE, f"the response outlasted a stall of {4 * STALL_TIMEOUT_S} s")
