"""Nodes with 1,024 descriptors end no upload that makes progress."""

import collections
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint, generate_bytes

UPLOAD_COUNT = 200
PIECE, PIECE_COUNT = generate_bytes(100_000), 40


def generate_body():
    for _ in range(PIECE_COUNT):
        time.sleep(0.2)
        yield PIECE


def upload_slowly(endpoint, target):
    headers = {"Content-Length": str(len(PIECE) * PIECE_COUNT)}
    try:
        return endpoint.send_signed("PUT", target, headers, generate_body())[0]
    except ConnectionError as error:
        return type(error).__name__


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_concurrent_uploads_succeed(start_cluster, has_trigger):
    cluster = start_cluster(nodes=3, s3=True)
    for node in range(3 if has_trigger else 0):
        resource.prlimit(cluster.get_pid(f"node-{node}"), resource.RLIMIT_NOFILE, (1024, 1024))
    endpoint = Endpoint.from_cluster(cluster)
    assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
    with ThreadPoolExecutor(UPLOAD_COUNT) as pool:
        statuses = collections.Counter(pool.map(lambda n: upload_slowly(endpoint, f"/clips/{n}"), range(UPLOAD_COUNT)))
    assert_promise(statuses == {200: UPLOAD_COUNT}, statuses)
