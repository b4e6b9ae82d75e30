"""ListBuckets on a gateway of this build, after a gateway of KASKADE_RELEASED_BINARY has created a bucket."""

import time

import pytest
from botocore.exceptions import ClientError

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from promises.faults import apply_faults
from s3.endpoint import Endpoint, run_gateway

pytestmark = requires_release


def wait_for_first_sweep(cluster):
    wait_until(lambda: cluster.run("head", ".s3/sweep", check=False).returncode == 0, "the first sweep")
    time.sleep(1)  # The pass takes milliseconds.


@pytest.mark.parametrize("earlier_names", [["first"], []])
def test_list_buckets_omits_no_bucket_while_a_group_is_unavailable(select_release, start_cluster, earlier_names):
    cluster = start_cluster(nodes=9, groups=48, s3=True)
    old = Endpoint.from_cluster(cluster).create_client()
    for name in earlier_names:
        old.create_bucket(Bucket=name)
    select_release("new")
    with run_gateway(cluster, "--request-timeout-s=5") as (endpoint, _):
        new = endpoint.create_client()
        wait_for_first_sweep(cluster)
        old.create_bucket(Bucket="second")
        stopped_nodes = cluster.run_json("locate", "unrelated")["voters"][:2]
        apply_faults(cluster, "kill", *stopped_nodes)
        try:
            names = [bucket["Name"] for bucket in new.list_buckets()["Buckets"]]
        except ClientError as error:
            assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 503
            names = None
        apply_faults(cluster, "restart", *stopped_nodes)
    assert_promise(names in (None, [*earlier_names, "second"]), f"ListBuckets succeeded with {names}")


def test_list_buckets_tolerates_an_unavailable_group_after_the_upgrade(select_release, start_cluster):
    cluster = start_cluster(nodes=9, groups=48, s3=True)
    Endpoint.from_cluster(cluster).create_client().create_bucket(Bucket="first")
    select_release("new")
    with run_gateway(cluster, "--sweep-interval-s=1") as (endpoint, _):
        wait_for_first_sweep(cluster)
        cluster.run("rm", ".s3/upgrade")
        wait_until(lambda: len(cluster.run("ls", ".s3/c/first/").stdout.split()) == 8, "the copies")

        def is_index_complete():  # The flag is the first byte of a replica.
            return all(cluster.run("get", f".s3/i/{index}", "-", check=False).stdout[:1] == b"\1" for index in range(9))

        wait_until(is_index_complete, "a complete index")
        stopped_nodes = cluster.run_json("locate", "unrelated")["voters"][:2]
        apply_faults(cluster, "kill", *stopped_nodes)
        assert [bucket["Name"] for bucket in endpoint.create_client().list_buckets()["Buckets"]] == ["first"]
        apply_faults(cluster, "restart", *stopped_nodes)
