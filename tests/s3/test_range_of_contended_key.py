"""Ranged gets of a key that other clients keep replacing."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise
from s3.endpoint import MIB, Endpoint, generate_bytes
from s3.test_overlapping_requests import repeat_in_background

TARGET = "/clips/live"
WRITER_COUNT = 16


@pytest.mark.parametrize("headers", [{"Range": "bytes=-100"}, {"Range": "bytes=100-", "If-Range": '"other"'}])
def test_puts_do_not_fail_a_ranged_get(start_cluster, headers):
    endpoint = Endpoint.from_cluster(start_cluster(nodes=3, groups=4, s3=True, network_delay_ms=5))
    assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
    assert endpoint.send_signed("PUT", TARGET, {}, bytes(4096))[0] == 200
    stop_event = threading.Event()

    def replace_object():
        while not stop_event.is_set():
            assert endpoint.send_signed("PUT", TARGET, {}, bytes(4096))[0] == 200

    def get_statuses(request_headers):
        return [endpoint.send_signed("GET", TARGET, request_headers)[0] for _ in range(10)]

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(replace_object) for _ in range(WRITER_COUNT)]
        try:
            control_statuses = get_statuses({"Range": "bytes=3996-"})
            statuses = get_statuses(headers)
        finally:
            stop_event.set()
    for writer in writers:
        writer.result()
    assert set(control_statuses) == {206}
    assert_promise(set(statuses) <= {200, 206}, statuses)


def test_suffix_is_of_one_version_while_the_size_changes(start_cluster):
    s3 = Endpoint.from_cluster(start_cluster(nodes=3, groups=4, s3=True, network_delay_ms=10)).create_client()
    target = {"Bucket": "clips", "Key": "live"}
    versions = {size: generate_bytes(size, size) for size in (50, 4096, 200_000, MIB + 100, 2 * MIB + 50)}
    payloads = itertools.cycle(versions.values())
    s3.create_bucket(Bucket="clips")
    s3.put_object(**target, Body=next(payloads))
    with repeat_in_background(lambda: s3.put_object(**target, Body=next(payloads)), 6):
        for _ in range(40):
            response = s3.get_object(**target, Range="bytes=-100")
            assert response["Body"].read() == versions[int(response["ContentRange"].split("/")[1])][-100:]
