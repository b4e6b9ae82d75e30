"""Gateways of KASKADE_RELEASED_BINARY and of this build delete and create buckets that the other one uses."""

import collections
from concurrent.futures import ThreadPoolExecutor

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from s3.endpoint import Endpoint, get_outcome, run_gateway

pytestmark = requires_release


def test_bucket_that_an_old_gateway_deletes_stays_deleted(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="first")
    select_release("new")
    with run_gateway(cluster, "--sweep-interval-s=1") as (endpoint, _):
        new = endpoint.create_client()
        new.create_bucket(Bucket="second")
        names = ("first", "second")
        for name in names:
            new.head_bucket(Bucket=name)
            old.delete_bucket(Bucket=name)
            outcome = get_outcome(new.put_object, Bucket=name, Key="refused")
            assert_promise(outcome == "NoSuchBucket", outcome)
            old.create_bucket(Bucket=name)
            new.put_object(Bucket=name, Key="clip", Body=b"clip")
            assert old.get_object(Bucket=name, Key="clip")["Body"].read() == b"clip"
        cluster.run("rm", ".s3/upgrade")
        wait_until(lambda: len(cluster.run("ls", ".s3/c/").stdout.split()) == 8 * len(names), "the copies")
        for name in names:
            assert [entry["Key"] for entry in new.list_objects_v2(Bucket=name)["Contents"]] == ["clip"]


def test_list_buckets_succeeds_during_deletions(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True, sync_delay_ms=20)
    old = Endpoint.from_cluster(cluster)
    targets = [f"/clips-{index}" for index in range(10)]
    assert {old.send_signed("PUT", target, {})[0] for target in targets} == {200}
    select_release("new")
    statuses = collections.Counter()
    with run_gateway(cluster) as (new, _), ThreadPoolExecutor(1) as pool:
        deletions = pool.submit(lambda: {new.send_signed("DELETE", target, {})[0] for target in targets})
        while not deletions.done():
            statuses[old.send_signed("GET", "/", {})[0]] += 1
        assert deletions.result() == {204}
    assert_promise(set(statuses) == {200}, statuses)
