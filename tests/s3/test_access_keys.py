"""Keys that are limited to buckets and prefixes, on every operation."""

import contextlib

import pytest

from s3.endpoint import Endpoint, add_key, expect_error, get_outcome, run_gateway, start_upload

DENIED = {"AccessDenied", "403"}  # The response to HEAD has no error code.
LISTINGS = ["list_objects", "list_objects_v2", "list_object_versions", "list_multipart_uploads"]


@contextlib.contextmanager
def connect_with_key(cluster, *options):
    key = add_key(cluster, *options)
    with run_gateway(cluster) as (gateway, _):
        yield Endpoint(gateway.url, *key).create_client()


def run_object_operations(owner, client, bucket, key):
    """Returns the outcomes of all reads of an object, and those of all writes."""
    name = {"Bucket": bucket, "Key": key}
    owner.put_object(**name, Body=b"data")
    upload, completion = start_upload(owner, bucket, key, [b"part"])
    aborted_upload, _ = start_upload(owner, bucket, key, [])
    reads = {
        get_outcome(client.get_object, **name),
        get_outcome(client.head_object, **name),
        get_outcome(client.get_object_attributes, **name, ObjectAttributes=["ETag"]),
        get_outcome(client.get_object_tagging, **name),
        get_outcome(client.list_parts, **upload),
    }
    writes = {
        get_outcome(client.put_object, **name, Body=b"new"),
        get_outcome(client.copy_object, **name, CopySource=name, MetadataDirective="REPLACE"),
        get_outcome(client.create_multipart_upload, **name),
        get_outcome(client.upload_part, **upload, PartNumber=2, Body=b"new"),
        get_outcome(client.upload_part_copy, **upload, PartNumber=3, CopySource=name),
        get_outcome(client.complete_multipart_upload, **completion),
        get_outcome(client.abort_multipart_upload, **aborted_upload),
        get_outcome(client.delete_object, **name),
    }
    if writes != {"OK"}:
        assert owner.get_object(**name)["Body"].read() == b"data"
    return reads, writes


@pytest.mark.parametrize("options, expected_write", [([], "OK"), (["--read-only"], "AccessDenied")])
def test_key_reaches_only_objects_in_its_scopes(s3_cluster, s3, bucket, options, expected_write):
    whole, other = f"{bucket}-a", f"{bucket}-ab"
    for name in (whole, other):
        s3.create_bucket(Bucket=name)
    with connect_with_key(s3_cluster, "--bucket", f"{bucket}/té am+%/", "--bucket", whole, *options) as client:
        for name in [(bucket, "té am+%/clip"), (whole, "clip")]:
            assert run_object_operations(s3, client, *name) == ({"OK"}, {expected_write})
        for name in [(bucket, "té am+%"), (bucket, "clip"), (other, "té am+%/clip")]:
            assert run_object_operations(s3, client, *name) == (DENIED, {"AccessDenied"})
        assert [entry["Name"] for entry in client.list_buckets()["Buckets"]] == [bucket, whole]


def test_read_only_key_without_scopes_reads_everything(s3_cluster, s3, bucket):
    with connect_with_key(s3_cluster, "--read-only") as client:
        assert run_object_operations(s3, client, bucket, "clip") == ({"OK"}, {"AccessDenied"})
        assert get_outcome(client.delete_objects, Bucket=bucket, Delete={"Objects": [{"Key": "clip"}]}) in DENIED
        assert get_outcome(client.create_bucket, Bucket=f"{bucket}-a") in DENIED


def test_request_cannot_name_another_object_indirectly(s3_cluster, s3, bucket):
    for key in ("team/clip", "secret"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"data")
    secret_upload, secret_completion = start_upload(s3, bucket, "secret", [b"part"])
    with connect_with_key(s3_cluster, "--bucket", f"{bucket}/team/") as client:
        upload, _ = start_upload(client, bucket, "team/copy", [])
        for source in (f"{bucket}/secret", f"/{bucket}/absent", "absent/team/clip"):
            with expect_error("AccessDenied"):
                client.copy_object(Bucket=bucket, Key="team/copy", CopySource=source)
            with expect_error("AccessDenied"):
                client.upload_part_copy(**upload, PartNumber=1, CopySource=source)
        with expect_error("AccessDenied"):
            client.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/team/clip")
        with expect_error("NoSuchKey"):
            client.copy_object(Bucket=bucket, Key="team/copy", CopySource=f"{bucket}/team/../secret")
        for operation, arguments in [(client.list_parts, secret_upload), (client.abort_multipart_upload, secret_upload),
                                     (client.complete_multipart_upload, secret_completion)]:
            assert get_outcome(operation, **{**arguments, "Key": "team/clip"}) == "NoSuchUpload"
        result = client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "secret"}, {"Key": "team/clip"}]})
        assert [(error["Key"], error["Code"]) for error in result["Errors"]] == [("secret", "AccessDenied")]
    assert [entry["Key"] for entry in s3.list_objects_v2(Bucket=bucket)["Contents"]] == ["secret"]


def test_bucket_operations_need_what_they_reveal_or_change(s3_cluster, s3, bucket):
    for key in ("secret", "team/clip", "teams-secret"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"data")
        s3.create_multipart_upload(Bucket=bucket, Key=key)
    with connect_with_key(s3_cluster, "--bucket", f"{bucket}/team/", "--bucket", f"{bucket}-own") as client:
        for listing in (getattr(client, name) for name in LISTINGS):
            text = str(listing(Bucket=bucket, Prefix="team/"))
            assert "team/clip" in text and "secret" not in text
            for arguments in ({}, {"Prefix": "team"}, {"Delimiter": "/"}):
                assert get_outcome(listing, Bucket=bucket, **arguments) in DENIED
        for operation in (client.head_bucket, client.get_bucket_location, client.get_bucket_versioning):
            assert get_outcome(operation, Bucket=bucket) == "OK"
            assert get_outcome(operation, Bucket="other") in DENIED
        for operation in (client.create_bucket, client.delete_bucket):
            assert get_outcome(operation, Bucket=f"{bucket}-own") == "OK"
            assert {get_outcome(operation, Bucket=name) for name in (bucket, "other")} == {"AccessDenied"}


@pytest.mark.parametrize("scope", ["", "{}", "[]", "/prefix", "s3://clips", "Clips", "clips/*"])
def test_malformed_scope_creates_no_key(s3_cluster, tmp_path, scope):
    result = s3_cluster.run("gateway-key", "--credentials", tmp_path / "keys", "--bucket", scope, check=False)
    assert result.returncode != 0 and b"--bucket" in result.stderr and not (tmp_path / "keys").exists()
