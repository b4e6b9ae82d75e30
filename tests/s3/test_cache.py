"""The gateway's cache of popular objects."""

import contextlib
import http.client
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import TIMEOUT_S, wait_until
from s3.endpoint import MIB, expect_error, generate_bytes, run_gateway_with_metrics, start_upload

CLIP = generate_bytes(3 * MIB + 17)


@pytest.fixture
def gateway(s3_cluster):
    """An endpoint with 4 threads and a cache of 32 MiB, and a function that reads its metrics."""
    with run_gateway_with_metrics(s3_cluster, "--cache-mib=32", thread_count=4) as (endpoint, _, read_metric):
        yield endpoint, lambda name: read_metric(f"cache_{name}")


def test_concurrent_readers_load_an_object_once(s3, bucket, gateway):
    endpoint, read_metric = gateway
    s3.put_object(Bucket=bucket, Key="clip", Body=CLIP)
    with ThreadPoolExecutor(32) as pool:
        assert all(pool.map(lambda _: endpoint.send_signed("GET", f"/{bucket}/clip", {}) == (200, CLIP), range(64)))
    assert read_metric("loaded_bytes_total") == len(CLIP)
    assert read_metric("served_bytes_total") == 63 * len(CLIP)
    wait_until(lambda: read_metric("pinned_bytes") == 0, "no pinned bytes")


def test_writes_through_another_gateway_are_visible_at_once(s3, bucket, gateway):
    endpoint, read_metric = gateway
    for seed in range(10):
        data = generate_bytes(300_000, seed)
        s3.put_object(Bucket=bucket, Key="playlist", Body=data)
        for _ in range(3):
            assert endpoint.send_signed("GET", f"/{bucket}/playlist", {}) == (200, data)
    assert read_metric("served_bytes_total") == 29 * 300_000
    s3.delete_object(Bucket=bucket, Key="playlist")
    assert endpoint.send_signed("GET", f"/{bucket}/playlist", {})[0] == 404


def test_ranges_of_a_multipart_object(s3, bucket, gateway):
    endpoint, read_metric = gateway
    parts = [generate_bytes(5 * MIB + 3, 1), generate_bytes(5 * MIB + 1, 2), b"end"]
    s3.complete_multipart_upload(**start_upload(s3, bucket, "movie", parts)[1])
    data, generator = b"".join(parts), random.Random(0)
    for _ in range(20):
        first, last = sorted(generator.sample(range(len(data)), 2))
        for _ in range(3):
            response = endpoint.send_signed("GET", f"/{bucket}/movie", {"Range": f"bytes={first}-{last}"})
            assert response == (206, data[first:last + 1])
    for _ in range(2):
        assert endpoint.send_signed("GET", f"/{bucket}/movie", {}) == (200, data)
        assert endpoint.send_signed("GET", f"/{bucket}/movie", {"Range": "bytes=-5"}) == (206, data[-5:])
        assert endpoint.send_signed("GET", f"/{bucket}/movie?partNumber=2", {}) == (206, parts[1])
    assert len(data) < read_metric("loaded_bytes_total") < len(data) + 1000


def test_versions(s3, bucket, gateway):
    endpoint, read_metric = gateway
    client = endpoint.create_client()
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    name = {"Bucket": bucket, "Key": "clip"}
    old_id, new_id = (s3.put_object(**name, Body=data)["VersionId"] for data in (CLIP, CLIP[::-1]))
    for _ in range(3):
        assert client.get_object(**name, VersionId=old_id)["Body"].read() == CLIP
        assert client.get_object(**name)["Body"].read() == CLIP[::-1]
    assert read_metric("served_bytes_total") == 4 * len(CLIP)
    s3.delete_object(**name, VersionId=new_id)
    assert client.get_object(**name)["Body"].read() == CLIP
    with expect_error("NoSuchVersion"):
        client.get_object(**name, VersionId=new_id)


def test_scan_and_revalidation_load_nothing(s3, bucket, gateway):
    endpoint, read_metric = gateway
    for index in range(12):
        etag = s3.put_object(Bucket=bucket, Key=f"clip-{index}", Body=CLIP)["ETag"]
    for _ in range(2):
        for index in range(12):
            assert endpoint.send_signed("HEAD", f"/{bucket}/clip-{index}", {})[0] == 200
            assert endpoint.send_signed("GET", f"/{bucket}/clip-{index}", {"If-None-Match": etag})[0] == 304
            assert endpoint.send_signed("GET", f"/{bucket}/clip-{index}", {}) == (200, CLIP)
    assert read_metric("loaded_bytes_total") == 0
    assert endpoint.send_signed("GET", f"/{bucket}/clip-0", {"If-None-Match": '"other"'}) == (200, CLIP)


def test_paused_reader_keeps_its_version_through_replacement_and_eviction(s3, bucket, gateway):
    endpoint, read_metric = gateway
    target, data = f"/{bucket}/clip", generate_bytes(15 * MIB)
    s3.put_object(Bucket=bucket, Key="clip", Body=data)
    assert endpoint.send_signed("GET", target, {}) == (200, data)
    with contextlib.closing(http.client.HTTPConnection(*endpoint.get_address(), timeout=TIMEOUT_S)) as connection:
        connection.request("GET", target, headers=endpoint.sign_request("GET", target, {})[0])
        response = connection.getresponse()
        assert read_metric("served_bytes_total") == len(data)
        for key in ["clip", *map(str, range(12))]:
            s3.put_object(Bucket=bucket, Key=key, Body=CLIP)
            for _ in range(2):
                assert endpoint.send_signed("GET", f"/{bucket}/{key}", {}) == (200, CLIP)
        assert read_metric("evicted_bytes_total") > 0
        assert read_metric("used_bytes") <= 32 * MIB
        assert response.read() == data


def test_scan_by_part_number_does_not_enter(s3, bucket, gateway):
    endpoint, read_metric = gateway
    parts = [generate_bytes(5 * MIB, seed) for seed in range(3)]
    s3.complete_multipart_upload(**start_upload(s3, bucket, "movie", parts)[1])
    for number, part in enumerate(parts, 1):
        assert endpoint.send_signed("GET", f"/{bucket}/movie?partNumber={number}", {}) == (206, part)
    assert read_metric("loaded_bytes_total") == 0
    for _ in range(2):
        assert endpoint.send_signed("GET", f"/{bucket}/movie?partNumber=2", {}) == (206, parts[1])
    assert read_metric("loaded_bytes_total") == len(parts[1])
