"""Buckets, uploads, versions and lifecycle rules across splits of groups."""

import pytest

from cluster.harness import wait_until
from s3.endpoint import MIB, Endpoint, expect_error, generate_bytes, list_part_data, run_gateway, start_upload
from s3.test_lifecycle import SHORT_DAYS, list_keys, make_rule
from s3.test_versioning import enable_versioning


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, groups=2, s3=True)


@pytest.fixture
def s3(cluster):
    client = Endpoint.from_cluster(cluster).create_client()
    client.create_bucket(Bucket="clips")
    return client


def test_open_upload_completes_and_versions_stay(cluster, s3):
    enable_versioning(s3, "clips")
    values = {s3.put_object(Bucket="clips", Key="video", Body=b"first")["VersionId"]: b"first"}
    parts = [generate_bytes(5 * MIB), generate_bytes(100)]
    _, completion = start_upload(s3, "clips", "video", parts)
    cluster.run("split", "--all")
    assert len(s3.list_multipart_uploads(Bucket="clips")["Uploads"]) == 1
    values[s3.complete_multipart_upload(**completion)["VersionId"]] = b"".join(parts)
    cluster.run("split", "--all")
    values[s3.put_object(Bucket="clips", Key="video", Body=b"last")["VersionId"]] = b"last"
    versions = [version["VersionId"] for version in s3.list_object_versions(Bucket="clips")["Versions"]]
    assert versions == list(reversed(values))
    for version, value in values.items():
        assert s3.get_object(Bucket="clips", Key="video", VersionId=version)["Body"].read() == value


@pytest.mark.cores(2)
def test_fences_of_deleted_buckets_reach_all_children(cluster, s3):
    with run_gateway(cluster) as (endpoint, _):
        other = endpoint.create_client()
        for number in range(4):
            s3.create_bucket(Bucket=f"bucket{number}")
            other.delete_object(Bucket=f"bucket{number}", Key="caches-the-bucket")
        for number in range(4):
            split = cluster.start_command("split", "--all", "--force")
            s3.delete_bucket(Bucket=f"bucket{number}")
            assert split.wait() == 0
        # Only the first refusal of a bucket tests a fence, since the gateway then forgets the bucket.
        for number in range(4):
            with expect_error("NoSuchBucket"):
                other.put_object(Bucket=f"bucket{number}", Key=f"key{number}", Body=b"")
    assert cluster.run("ls", ".s3/o/").stdout == b""


@pytest.mark.cores(2)
def test_expiry_and_collection_reach_all_children(cluster, s3):
    rule = make_rule("tmp", {"Prefix": "tmp/"}, Expiration={"Days": 3})
    s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": [rule]})
    for key in ["kept", *(f"tmp/{index}" for index in range(40))]:
        s3.put_object(Bucket="clips", Key=key, Body=b"1")
    s3.complete_multipart_upload(**start_upload(s3, "clips", "tmp/video", [generate_bytes(2000)])[1])
    with run_gateway(cluster, *SHORT_DAYS):
        wait_until(lambda: cluster.run("ls", ".s3/t/").stdout, "the first checkpoint")
        for _ in range(3):
            cluster.run("split", "--all")
        wait_until(lambda: list_keys(s3, "clips") == ["kept"], "the expiry")
        wait_until(lambda: not list_part_data(cluster), "the collection of the parts")
    # A child in another range would have begun a state of its own, with new ages.
    assert len(cluster.run("ls", ".s3/t/").stdout.split()) == 2
