"""Versioned buckets on a running cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from cluster.harness import wait_until
from s3.endpoint import (
    MIB,
    Endpoint,
    add_key,
    count_routed_records,
    expect_error,
    format_public_policy,
    generate_bytes,
    hash_directory,
    list_part_data,
    run_gateway,
    start_upload,
)
from s3.test_lifecycle import SHORT_DAYS, list_keys, make_rule
from s3.test_tools import write_media


def enable_versioning(s3, bucket):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})


def read_object(s3, bucket, key, **arguments):
    return s3.get_object(Bucket=bucket, Key=key, **arguments)["Body"].read()


def list_versions(s3, bucket, **arguments):
    """Returns the sorted (key, version ID, is latest, is marker) of all pages, and then their common prefixes."""
    pages = list(s3.get_paginator("list_object_versions").paginate(Bucket=bucket, **arguments))
    entries = [
        (entry["Key"], entry["VersionId"], entry["IsLatest"], name == "DeleteMarkers")
        for page in pages
        for name in ("Versions", "DeleteMarkers")
        for entry in page.get(name, [])
    ]
    return sorted(entries) + [entry["Prefix"] for page in pages for entry in page.get("CommonPrefixes", [])]


def delete_versions(s3, bucket, versions):
    objects = [{"Key": key, "VersionId": version_id} for key, version_id, *_ in versions]
    assert "Errors" not in s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})


def test_versioning_can_be_enabled_but_not_suspended(s3, bucket):
    assert "Status" not in s3.get_bucket_versioning(Bucket=bucket)
    assert "VersionId" not in s3.put_object(Bucket=bucket, Key="clip", Body=b"1")
    for _ in range(2):
        enable_versioning(s3, bucket)
    for configuration in ({"Status": "Suspended"}, {"Status": "Enabled", "MFADelete": "Enabled"}):
        with expect_error("NotImplemented"):
            s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration=configuration)
    with expect_error("MalformedXML"):
        s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "On"})
    assert s3.get_bucket_versioning(Bucket=bucket)["Status"] == "Enabled"


@pytest.mark.parametrize("size", [0, 1000, 3 * MIB])
def test_delete_and_overwrite_can_be_undone(s3, bucket, size):
    name = {"Bucket": bucket, "Key": "my clip+é"}
    contents = [generate_bytes(size, seed) for seed in range(2)]
    s3.put_object(**name, Body=contents[0], Metadata={"take": "0"})
    modified_time = s3.head_object(**name)["LastModified"]
    enable_versioning(s3, bucket)
    assert read_object(s3, bucket, name["Key"], VersionId="null") == contents[0]
    version_id = s3.put_object(**name, Body=contents[1])["VersionId"]
    marker = s3.delete_object(**name)
    assert marker["DeleteMarker"] and list_keys(s3, bucket) == []
    for arguments, code in [({}, "NoSuchKey"), ({"VersionId": marker["VersionId"]}, "MethodNotAllowed")]:
        with pytest.raises(ClientError, match=code) as raised:
            s3.get_object(**name, **arguments)
        headers = raised.value.response["ResponseMetadata"]["HTTPHeaders"]
        assert (headers["x-amz-delete-marker"], headers["x-amz-version-id"]) == ("true", marker["VersionId"])
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)

    assert s3.delete_object(**name, VersionId=marker["VersionId"])["DeleteMarker"]
    assert s3.head_object(**name)["VersionId"] == version_id
    assert read_object(s3, bucket, name["Key"]) == contents[1]
    s3.delete_object(**name, VersionId=version_id)
    with expect_error("NoSuchVersion"):
        s3.get_object(**name, VersionId=version_id)
    restored = s3.get_object(**name)
    assert (restored["VersionId"], restored["Metadata"]) == ("null", {"take": "0"})
    assert (restored["Body"].read(), restored["LastModified"]) == (contents[0], modified_time)
    s3.delete_object(**name, VersionId="null")
    s3.delete_bucket(Bucket=bucket)


def test_gateway_with_a_cached_bucket_keeps_the_old_version(s3_cluster, s3, bucket):
    with run_gateway(s3_cluster) as (gateway, _):
        other = gateway.create_client()
        other.put_object(Bucket=bucket, Key="clip", Body=b"old")
        enable_versioning(s3, bucket)
        assert other.delete_object(Bucket=bucket, Key="clip")["DeleteMarker"]
    assert read_object(s3, bucket, "clip", VersionId="null") == b"old"


def test_copy_restores_a_version_and_conditions_see_the_current_one(endpoint, s3, bucket):
    enable_versioning(s3, bucket)
    name = {"Bucket": bucket, "Key": "clip"}
    first = s3.put_object(**name, Body=b"first")
    marker_id = s3.delete_object(**name)["VersionId"]
    with expect_error("InvalidRequest"):
        s3.copy_object(**name, CopySource={**name, "VersionId": marker_id})
    assert endpoint.send_signed("DELETE", f"/{bucket}/clip", {"If-Match": first["ETag"]})[0] == 412
    copy = s3.copy_object(**name, CopySource={**name, "VersionId": first["VersionId"]})
    assert copy["CopySourceVersionId"] == first["VersionId"] != copy["VersionId"]
    assert read_object(s3, bucket, "clip") == b"first"
    for header, etag, status in [("If-None-Match", "*", 412), ("If-Match", "0", 412), ("If-Match", first["ETag"], 200)]:
        assert endpoint.send_signed("PUT", f"/{bucket}/clip", {header: etag}, b"second")[0] == status
    assert len(list_versions(s3, bucket)) == 4


@pytest.mark.parametrize("index_servers", [0, 1])
def test_listing_is_the_same_for_every_page_size_and_usage_counts_all_bytes(start_cluster, index_servers):
    cluster = start_cluster(nodes=3, s3=True, index_servers=index_servers)
    s3, bucket = Endpoint.from_cluster(cluster).create_client(), "clips"
    s3.create_bucket(Bucket=bucket)
    for key in ("a", "a/moved", "b", "d/unmoved", "e"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"1")
    enable_versioning(s3, bucket)
    expected = [(key, "null", key not in ("a", "a/moved"), False) for key in ("a", "a/moved", "b", "d/unmoved", "e")]
    for key in ("a", "a/moved", "a!", "c", "f/new"):
        expected.append((key, s3.put_object(Bucket=bucket, Key=key, Body=b"2")["VersionId"], key == "c", False))
        if key != "c":
            expected.append((key, s3.delete_object(Bucket=bucket, Key=key)["VersionId"], True, True))
    expected.sort()
    for page_size in (1, 2, 3, 1000):
        assert list_versions(s3, bucket, MaxKeys=page_size) == expected
        top_level = [entry for entry in expected if "/" not in entry[0]]
        assert list_versions(s3, bucket, MaxKeys=page_size, Delimiter="/") == [*top_level, "a/", "d/", "f/"]
    assert list_versions(s3, bucket, Prefix="a/") == [entry for entry in expected if entry[0] == "a/moved"]
    assert cluster.run_json("usage")["buckets"] == [{"name": bucket, "objects": 4, "bytes": 10}]


def test_concurrent_puts_each_get_a_version_and_one_request_deletes_them(s3, bucket):
    s3.put_object(Bucket=bucket, Key="clip", Body=b"old")
    enable_versioning(s3, bucket)
    bodies = [b"%d" % index for index in range(200)]

    def put_body(body):
        while True:
            try:
                return s3.put_object(Bucket=bucket, Key="clip", Body=body)
            except ClientError as error:
                assert "has overtaken" in str(error)

    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(put_body, bodies))
    assert len(list_versions(s3, bucket)) == len(bodies) + 1
    assert [read_object(s3, bucket, "clip", VersionId=result["VersionId"]) for result in results] == bodies
    delete_versions(s3, bucket, [("clip", result["VersionId"]) for result in results])
    assert read_object(s3, bucket, "clip") == b"old"


def test_policy_does_not_publish_versions_and_scoped_key_cannot_destroy_them(s3_cluster, endpoint, s3, bucket):
    name = {"Bucket": bucket, "Key": "clip"}
    enable_versioning(s3, bucket)
    s3.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "*"))
    version_id = s3.put_object(**name, Body=b"data")["VersionId"]
    assert endpoint.send_request("GET", f"/{bucket}/clip", {}) == (200, b"data")
    assert endpoint.send_request("GET", f"/{bucket}/clip?versionId={version_id}", {})[0] == 403
    key = add_key(s3_cluster, "--bucket", bucket)
    with run_gateway(s3_cluster) as (gateway, _):
        scoped = Endpoint(gateway.url, *key).create_client()
        with expect_error("AccessDenied"):
            enable_versioning(scoped, bucket)
        scoped.delete_object(**name)
        with expect_error("AccessDenied"):
            scoped.delete_object(**name, VersionId=version_id)
        result = scoped.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "clip", "VersionId": version_id}]})
        assert [error["Code"] for error in result["Errors"]] == ["AccessDenied"]
        assert read_object(scoped, bucket, "clip", VersionId=version_id) == b"data"
    assert endpoint.send_request("GET", f"/{bucket}/clip", {})[0] == 404


def test_recursive_deletes_of_aws_and_rclone_can_be_undone(s3_cluster, endpoint, s3, bucket, tmp_path):
    write_media(tmp_path / "source", 2, 6)
    endpoint.run_aws("s3", "sync", tmp_path / "source", f"s3://{bucket}/a")
    endpoint.run_aws("s3api", "put-bucket-versioning", "--bucket", bucket, "--versioning-configuration=Status=Enabled")
    key = add_key(s3_cluster, "--bucket", bucket)
    with run_gateway(s3_cluster) as (gateway, _):
        with pytest.raises(AssertionError, match="AccessDenied"):  # It names every version.
            Endpoint(gateway.url, *key).run_tool("rclone", "purge", f":s3:{bucket}/a")
    for delete in (
        lambda: endpoint.run_aws("s3", "rm", "--recursive", f"s3://{bucket}/a"),
        lambda: endpoint.run_tool("rclone", "delete", f":s3:{bucket}/a"),
    ):
        delete()
        assert list_keys(s3, bucket) == []
        query = "--query={Objects: DeleteMarkers[?IsLatest].{Key: Key, VersionId: VersionId}}"
        markers = endpoint.run_aws("s3api", "list-object-versions", "--bucket", bucket, query)
        endpoint.run_aws("s3api", "delete-objects", "--bucket", bucket, "--delete", markers)
    endpoint.run_tool("rclone", "sync", f":s3:{bucket}/a", tmp_path / "copy")
    assert hash_directory(tmp_path / "copy") == hash_directory(tmp_path / "source")
    endpoint.run_tool("rclone", "purge", f":s3:{bucket}")
    with expect_error("NoSuchBucket"):
        s3.list_objects_v2(Bucket=bucket)


@pytest.mark.cores(2)
def test_parts_stay_with_their_versions_until_rules_expire_those(start_cluster):
    cluster = start_cluster(nodes=3, groups=6, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")

    def upload_clip(key, data):
        completion = start_upload(s3, "clips", key, [data])[1]
        version_ids = {s3.complete_multipart_upload(**completion).get("VersionId", "null") for _ in range(2)}
        assert len(version_ids) == 1
        return version_ids.pop()

    versions = {(key, upload_clip(key, b"old")): b"old" for key in ("kept", "tmp/a", "trim/a")}
    enable_versioning(s3, "clips")
    versions |= {(key, upload_clip(key, b"new")): b"new" for key in ("kept", "trim/a")}
    s3.delete_object(Bucket="clips", Key="kept")
    noncurrent = {"NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
    rules = [
        make_rule("tmp", {"Prefix": "tmp/"}, Expiration={"Days": 1}, **noncurrent),
        make_rule("trim", {"Prefix": "trim/"}, **noncurrent),
        make_rule("markers", {}, Expiration={"ExpiredObjectDeleteMarker": True}),
    ]
    s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": rules})
    assert s3.get_bucket_lifecycle_configuration(Bucket="clips")["Rules"] == rules
    del versions["tmp/a", "null"], versions["trim/a", "null"]

    with run_gateway(cluster, *SHORT_DAYS):
        wait_until(lambda: len(list_versions(s3, "clips")) <= len(versions) + 1, "the expiry")
        wait_until(lambda: count_routed_records(cluster, "g") == 0, "the collection of the parts")
    assert len(list_part_data(cluster)) == len(versions)
    assert {name: read_object(s3, "clips", name[0], VersionId=name[1]) for name in versions} == versions
    assert list_keys(s3, "clips") == ["trim/a"]
