"""The S3 operations, through boto3."""

import hashlib
import io
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from cluster.harness import fetch_metrics, wait_until
from cluster.processes import read_peak_memory_bytes
from s3.endpoint import (
    MIB,
    create_certificate,
    expect_error,
    find_free_port,
    generate_bytes,
    has_upload_keys,
    run_gateway,
)

UNUSUAL_KEYS = ["a b+c%20d", "/lead//double/", "../up/./x", "<&>\"'?#=;", "line\r\nbreak\t", " ", "日本語/🎬", "k" * 1024]


def read_object(s3, bucket, key, **options):
    return s3.get_object(Bucket=bucket, Key=key, **options)["Body"].read()


def upload_parts(clients, bucket, key, parts):
    """Sends each part through the next client, and returns the arguments of the completion."""
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = clients[0].create_multipart_upload(**upload, ContentType="video/mp4")["UploadId"]
    listed = []
    for number, part in enumerate(parts, 1):
        response = clients[number % len(clients)].upload_part(**upload, PartNumber=number, Body=part)
        listed.append({"PartNumber": number, "ETag": response["ETag"]})
    return {**upload, "MultipartUpload": {"Parts": listed}}


def test_bucket_is_deleted_only_when_empty(s3, bucket):
    assert bucket in [entry["Name"] for entry in s3.list_buckets()["Buckets"]]
    assert s3.get_bucket_location(Bucket=bucket)["LocationConstraint"] is None
    s3.put_object(Bucket=bucket, Key="a", Body=b"")
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    s3.delete_object(Bucket=bucket, Key="a")
    s3.delete_bucket(Bucket=bucket)
    with expect_error("NoSuchBucket"):
        s3.put_object(Bucket=bucket, Key="a", Body=b"a")
    with expect_error("404"):
        s3.head_bucket(Bucket=bucket)


@pytest.mark.parametrize("size", [0, 4096, MIB, MIB + 1, 3 * MIB + 7])
def test_object_round_trips_with_its_headers(s3, bucket, size):
    data = generate_bytes(size)
    s3.put_object(Bucket=bucket, Key="a", Body=data, ContentType="image/jpeg", Metadata={"camera": "a  b"})
    s3.copy_object(Bucket=bucket, Key="b", CopySource={"Bucket": bucket, "Key": "a"})
    for key in "ab":
        response = s3.get_object(Bucket=bucket, Key=key)
        assert response["Body"].read() == data
        assert response["ETag"] == f'"{hashlib.md5(data).hexdigest()}"'
        assert (response["ContentType"], response["Metadata"]) == ("image/jpeg", {"camera": "a  b"})
    if size:
        assert read_object(s3, bucket, "a", Range="bytes=100-") == data[100:]
        assert read_object(s3, bucket, "a", Range="bytes=-100") == data[-100:]
    with expect_error("InvalidRange"):
        read_object(s3, bucket, "a", Range=f"bytes={size}-")


def test_any_key_round_trips_through_listing_copy_and_delete(s3, bucket):
    for key in UNUSUAL_KEYS:
        s3.put_object(Bucket=bucket, Key=key, Body=key.encode())
        s3.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": key})
        assert read_object(s3, bucket, "copy") == key.encode()
    s3.delete_object(Bucket=bucket, Key="copy")
    listings = {"list_objects": "Contents", "list_objects_v2": "Contents", "list_object_versions": "Versions"}
    for operation, field in listings.items():
        pages = s3.get_paginator(operation).paginate(Bucket=bucket, PaginationConfig={"PageSize": 3})
        assert [entry["Key"] for page in pages for entry in page[field]] == sorted(UNUSUAL_KEYS, key=str.encode)
    prefixes = s3.list_objects_v2(Bucket=bucket, Delimiter="/")["CommonPrefixes"]
    assert [entry["Prefix"] for entry in prefixes] == ["../", "/", "日本語/"]
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in UNUSUAL_KEYS]})
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
    with expect_error("KeyTooLongError"):
        s3.put_object(Bucket=bucket, Key="k" * 1025)


def test_conditional_writes_count_without_lost_updates(endpoint, s3, bucket):
    assert endpoint.send_signed("PUT", f"/{bucket}/n", {"If-None-Match": "*"}, b"0")[0] == 200
    assert endpoint.send_signed("PUT", f"/{bucket}/n", {"If-None-Match": "*"}, b"9")[0] == 412

    def increment(_):
        status = 412
        while status == 412:
            current = s3.get_object(Bucket=bucket, Key="n")
            body = b"%d" % (int(current["Body"].read()) + 1)
            status = endpoint.send_signed("PUT", f"/{bucket}/n", {"If-Match": current["ETag"]}, body)[0]
        return status

    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(increment, range(20))) == {200}
    assert read_object(s3, bucket, "n") == b"20"
    with expect_error("304"):
        read_object(s3, bucket, "n", IfNoneMatch=hashlib.md5(b"20").hexdigest())


def test_multipart_upload_through_two_gateways(s3_cluster, s3, bucket):
    parts = [generate_bytes(size, seed) for seed, size in enumerate([5 * MIB, 5 * MIB + 1, 10])]
    data = b"".join(parts)
    with run_gateway(s3_cluster) as (other_endpoint, _):
        other = other_endpoint.create_client()
        completion = upload_parts([s3, other], bucket, "clip", parts)
        assert [upload["Key"] for upload in other.list_multipart_uploads(Bucket=bucket)["Uploads"]] == ["clip"]
        assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
        etags = [client.complete_multipart_upload(**completion)["ETag"] for client in (other, s3)]
    assert etags == [f'"{hashlib.md5(b"".join(hashlib.md5(part).digest() for part in parts)).hexdigest()}-3"'] * 2
    assert read_object(s3, bucket, "clip") == data
    assert read_object(s3, bucket, "clip", Range=f"bytes={5 * MIB - 1}-{10 * MIB + 2}") == data[5 * MIB - 1:-8]
    assert read_object(s3, bucket, "clip", PartNumber=3) == parts[2]
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
    with expect_error("NoSuchUpload"):
        s3.abort_multipart_upload(Bucket=bucket, Key="clip", UploadId=completion["UploadId"])
    with expect_error("EntityTooSmall"):
        s3.complete_multipart_upload(**upload_parts([s3], bucket, "small", [b"a", b"b"]))


def test_parts_of_abandoned_replaced_and_deleted_objects_are_reclaimed(s3_cluster, s3, bucket):
    uploads = {key: upload_parts([s3], bucket, key, [b"part"]) for key in ("abandoned", "replaced", "deleted", "kept")}
    for key in ("replaced", "deleted", "kept"):
        s3.complete_multipart_upload(**uploads[key])
    s3.put_object(Bucket=bucket, Key="replaced", Body=b"new")
    s3.delete_object(Bucket=bucket, Key="deleted")

    def find_stored_uploads():
        return [key for key, upload in uploads.items() if has_upload_keys(s3_cluster, upload["UploadId"])]

    assert find_stored_uploads() == list(uploads)
    with run_gateway(s3_cluster, "--sweep-interval-s=1", "--upload-lifetime-s=1", "--reader-grace-period-s=1"):
        wait_until(lambda: find_stored_uploads() == ["kept"], "reclamation")
    assert read_object(s3, bucket, "kept") == b"part"


def test_a_paused_download_outlives_the_retention_of_its_overwritten_object(s3, bucket):
    data = generate_bytes(MIB) * 64  # More than the windows of the gateway and of TCP hold.
    s3.put_object(Bucket=bucket, Key="clip", Body=data)
    body = s3.get_object(Bucket=bucket, Key="clip")["Body"]
    start = body.read(1000)
    s3.put_object(Bucket=bucket, Key="clip", Body=b"new")
    time.sleep(20)  # Nodes delete an unread version 10 to 15 s after it is replaced.
    assert start + body.read() == data


def test_put_racing_with_bucket_deletion_is_kept_or_refused(s3, bucket):
    def succeeds(operation, **arguments):
        try:
            return bool(operation(Bucket=bucket, **arguments))
        except ClientError as error:
            assert error.response["Error"]["Code"] in ("NoSuchBucket", "BucketNotEmpty")
            return False

    with ThreadPoolExecutor(2) as pool:
        for _ in range(20):
            written = pool.submit(succeeds, s3.put_object, Key="a", Body=b"a")
            deleted = pool.submit(succeeds, s3.delete_bucket)
            assert not (written.result() and deleted.result())
            deleted.result()
            s3.create_bucket(Bucket=bucket)
            assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == int(written.result())
            s3.delete_object(Bucket=bucket, Key="a")


def test_https_with_trailing_checksums_and_bounded_memory(s3_cluster, bucket, tmp_path):
    certificate, key = create_certificate(s3_cluster, tmp_path)
    data = generate_bytes(MIB) * 96
    options = ("--tls-certificate", certificate, "--tls-key", key, "--cache-mib=16")
    with run_gateway(s3_cluster, *options, ca_file=certificate) as (tls, pid):
        client = tls.create_client()
        for algorithm in ("CRC32", "SHA1", "SHA256"):
            stored = client.put_object(Bucket=bucket, Key="a", Body=data[:70_000], ChecksumAlgorithm=algorithm)
            response = client.get_object(Bucket=bucket, Key="a", ChecksumMode="ENABLED")
            assert response["Body"].read() == data[:70_000]
            assert response[f"Checksum{algorithm}"] == stored[f"Checksum{algorithm}"]
        client.upload_fileobj(io.BytesIO(data[:9 * MIB]), bucket, "multipart")
        assert read_object(client, bucket, "multipart") == data[:9 * MIB]
        initial_peak = read_peak_memory_bytes(pid)
        client.put_object(Bucket=bucket, Key="a", Body=data, ChecksumAlgorithm="CRC32")
        assert read_object(client, bucket, "a") == data
        assert read_peak_memory_bytes(pid) - initial_peak < len(data) // 2
        # The whole object bypasses the cache, but each of these ranges enters it at its second read.
        for start in sorted(2 * [*range(0, len(data), 2 * MIB)]):
            response = client.get_object(Bucket=bucket, Key="a", Range=f"bytes={start}-{start + 2 * MIB - 1}")
            assert response["Body"].read() == data[start:start + 2 * MIB]
        assert read_peak_memory_bytes(pid) - initial_peak < len(data) // 2


def test_metrics_count_requests(s3_cluster, bucket):
    address = f"{s3_cluster.get_host()}:{find_free_port(s3_cluster)}"
    with run_gateway(s3_cluster, "--metrics-address", address) as (other, _):
        other.create_client().head_bucket(Bucket=bucket)
        text = fetch_metrics(address)
    assert 'kaskade_s3_requests_total{operation="HeadBucket",status="200"} 1' in text
