"""Data that the gateway of KASKADE_RELEASED_BINARY stored, and both gateways side by side."""

import pytest
from botocore.exceptions import ClientError

from cluster.harness import wait_until
from cluster.releases import requires_release, upgrade_monitors
from s3.endpoint import Endpoint, expect_error, run_gateway, start_upload

pytestmark = requires_release


def prepare_completion(s3, key):
    return start_upload(s3, "clips", key, [key.encode()])[1]


def read_bucket(s3):
    keys = [entry["Key"] for entry in s3.list_objects_v2(Bucket="clips").get("Contents", [])]
    return {key: s3.get_object(Bucket="clips", Key=key)["Body"].read() for key in keys}


def test_buckets_objects_and_uploads_of_the_release(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="clips")
    old.create_bucket(Bucket="idle", CreateBucketConfiguration={"LocationConstraint": "eu-west-1"})
    old.put_object(Bucket="clips", Key="single", Body=b"single")
    completed, deleted, unfinished = (prepare_completion(old, key) for key in ("multi", "deleted", "open"))
    for completion in (completed, deleted):
        old.complete_multipart_upload(**completion)
    old.delete_object(Bucket="clips", Key="deleted")
    buckets = old.list_buckets()["Buckets"]

    select_release("new")
    with run_gateway(cluster, "--sweep-interval-s=1", "--reader-grace-period-s=1") as (endpoint, _):
        new = endpoint.create_client()
        assert new.list_buckets()["Buckets"] == buckets
        prefix = f".s3/m/{deleted['UploadId']}/"
        wait_until(lambda: cluster.run("ls", prefix).stdout.split() == [prefix.encode()], "the deleted object's sweep")
        assert new.get_bucket_location(Bucket="idle")["LocationConstraint"] == "eu-west-1"
        assert [upload["Key"] for upload in new.list_multipart_uploads(Bucket="clips")["Uploads"]] == ["open"]
        for completion in (completed, deleted, unfinished):
            new.complete_multipart_upload(**completion)
        old.complete_multipart_upload(**prepare_completion(new, "mixed"))
        old.create_bucket(Bucket="later")
        new.create_bucket(Bucket="newer")
        expected = {key: key.encode() for key in ("single", "multi", "open", "mixed")}
        for s3 in (old, new):
            assert read_bucket(s3) == expected
            assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == ["clips", "idle", "later", "newer"]
        new.delete_bucket(Bucket="idle")
        for s3 in (old, new):
            with expect_error("NoSuchBucket"):
                s3.put_object(Bucket="idle", Key="key", Body=b"")
        wait_until(lambda: len(cluster.run("ls", ".s3/c/").stdout.split()) == 3 * 8, "the copies of all buckets")
        assert read_bucket(new) == expected


@pytest.mark.long  # The refused request waits for the gateway's timeout.
def test_an_old_gateway_serves_at_version_2_and_names_the_cause_at_version_3(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="clips")
    completion = prepare_completion(old, "multi")
    upgrade_monitors(cluster, select_release)
    for node in range(3):
        for action in ("stop", "restart"):
            cluster.apply_fault(action, f"node:{node}")
        cluster.wait_until_clean()
    wait_until(lambda: cluster.run_json("status")["cluster_version"] == 2, "cluster version 2")
    old.complete_multipart_upload(**completion)
    old.put_object(Bucket="clips", Key="single", Body=b"single")
    expected = {key: key.encode() for key in ("single", "multi")}
    assert read_bucket(old) == expected

    assert len(cluster.run_json("finish-upgrade", "--yes")["refused_clients"]) == 1
    cluster.wait_until_clean()
    with pytest.raises(ClientError, match="cluster version 3 needs 0.3.0 or later"):
        old.put_object(Bucket="clips", Key="single", Body=b"refused")
    with run_gateway(cluster) as (endpoint, _):
        assert read_bucket(endpoint.create_client()) == expected
