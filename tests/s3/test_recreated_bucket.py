"""Puts through a gateway that has cached a bucket which another gateway has deleted and created again."""

import collections
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint, run_gateway

WRITER_COUNT = 8


def test_concurrent_puts_of_one_key_succeed_in_a_recreated_bucket(start_cluster):
    cluster = start_cluster(nodes=3, s3=True, sync_delay_ms=10)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    statuses = collections.Counter()
    with run_gateway(cluster) as (other, _), ThreadPoolExecutor(WRITER_COUNT) as pool:
        for _ in range(5):
            replies = pool.map(lambda _: other.send_signed("PUT", "/clips/clip", {}, b"x"), range(WRITER_COUNT))
            statuses.update(status for status, _ in replies)
            assert s3.get_object(Bucket="clips", Key="clip")["Body"].read() == b"x"
            s3.delete_object(Bucket="clips", Key="clip")
            s3.delete_bucket(Bucket="clips")
            s3.create_bucket(Bucket="clips")
    assert_promise(set(statuses) == {200}, statuses)
