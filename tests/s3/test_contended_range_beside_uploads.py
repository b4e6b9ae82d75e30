"""A range of a key that other clients keep replacing, while uploads wait for the gateway's memory."""

import contextlib
import itertools

import pytest

from cluster.known_issues import assert_promise
from s3.endpoint import MIB, Endpoint, format_header, run_gateway
from s3.test_overlapping_requests import repeat_in_background

TARGET = "/clips/live"
VARYING_SIZES = range(140_000, 2_000_000, 140_000)


@pytest.mark.parametrize(
    "upload_count, sizes, byte_range",  # A budget of 64 MiB admits 4 uploads.
    [
        (0, [200_000], "-100"),
        (8, [200_000], "-100"),
        (8, VARYING_SIZES, "-100"),
        (8, [300_000], "0-199999"),
    ],
)
@pytest.mark.cores(2)
def test_puts_do_not_fail_a_range(start_cluster, upload_count, sizes, byte_range):
    cluster = start_cluster(nodes=3, groups=4, s3=True, network_delay_ms=5)
    writer = Endpoint.from_cluster(cluster)
    payloads = itertools.cycle([bytes(size) for size in sizes])

    def put_object():
        assert writer.send_signed("PUT", TARGET, {}, next(payloads))[0] == 200

    assert writer.send_signed("PUT", "/clips", {})[0] == 200
    put_object()
    with run_gateway(cluster, "--memory-budget-mib=64") as (endpoint, _), contextlib.ExitStack() as stack:
        headers = endpoint.sign_request("PUT", "/clips/clip", {"Content-Length": str(16 * MIB)})[0]
        for _ in range(upload_count):
            stack.enter_context(endpoint.connect()).sendall(format_header("PUT", "/clips/clip", headers))
        with repeat_in_background(put_object, 16):
            statuses = [endpoint.send_signed("GET", TARGET, {"Range": f"bytes={byte_range}"})[0] for _ in range(8)]
    assert_promise(set(statuses) == {206}, statuses)
