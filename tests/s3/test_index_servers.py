"""S3 listings and the usage of buckets on a cluster with index servers."""

import contextlib
import http.client

import pytest

from cluster.harness import run_kaskade, wait_until
from cluster.status_codes import PERMISSION_DENIED
from s3.endpoint import Endpoint, format_header, run_gateway, start_upload


@pytest.fixture(scope="module")
def s3_cluster(start_module_cluster):
    return start_module_cluster(s3=True, index_servers=4)


@pytest.mark.parametrize("page_size", [1, 7, 1000])
@pytest.mark.parametrize(("prefix", "delimiter"), [("", ""), ("", "/"), ("d1", "/"), ("d2/", "1")])
def test_pages_have_each_key_and_common_prefix_once(s3, bucket, page_size, prefix, delimiter):
    keys = [f"d{index}/k{child}" for index in range(12) for child in range(1 + index % 3 * 6)] + ["d", "d1", "d10", "e"]
    for key in [*keys, "gone/key"]:
        s3.put_object(Bucket=bucket, Key=key, Body=b"")
    s3.delete_object(Bucket=bucket, Key="gone/key")

    def get_entry_name(key):
        position = key.find(delimiter, len(prefix)) if delimiter else -1
        return key if position < 0 else key[:position + 1]

    names = []
    options = {"Bucket": bucket, "Prefix": prefix, "Delimiter": delimiter, "PaginationConfig": {"PageSize": page_size}}
    for page in s3.get_paginator("list_objects_v2").paginate(**options):
        prefixes = [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
        names += sorted([entry["Key"] for entry in page.get("Contents", [])] + prefixes)
    assert names == sorted({get_entry_name(key) for key in keys if key.startswith(prefix)})


@pytest.mark.parametrize("index_servers", [0, 4])
def test_usage_counts_each_bucket_and_a_multipart_object_with_its_size(start_cluster, index_servers):
    cluster = start_cluster(nodes=3, s3=True, index_servers=index_servers)
    s3 = Endpoint.from_cluster(cluster).create_client()
    for name in ("clips", "deleted", "empty"):
        s3.create_bucket(Bucket=name)
    s3.delete_bucket(Bucket="deleted")
    for key, size in (("replaced", 1000), ("replaced", 30), ("removed", 500)):
        s3.put_object(Bucket="clips", Key=key, Body=bytes(size))
    s3.delete_object(Bucket="clips", Key="removed")
    _, completion = start_upload(s3, "clips", "video", [bytes(5 << 20), bytes(7)])
    s3.complete_multipart_upload(**completion)
    start_upload(s3, "clips", "open", [bytes(900)])
    cluster.put_object("native", b"abc")
    clip_bytes = (5 << 20) + 37
    assert cluster.run_json("usage") == {
        "buckets": [{"name": "clips", "objects": 2, "bytes": clip_bytes}, {"name": "empty", "objects": 0, "bytes": 0}],
        "native": {"objects": 1, "bytes": 3},
        "total": {"objects": 3, "bytes": clip_bytes + 3},
        "exact": True,
    }
    assert f" 2 {clip_bytes} clips " in " ".join(cluster.run("usage").stdout.decode().split())


def test_native_client_gets_no_key_of_s3_from_an_index_server(s3_cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="secret", Body=b"")
    for key in (".s", ".s4"):
        s3_cluster.put_object(key, b"")
    assert s3_cluster.run("ls").stdout.split() == s3_cluster.run("ls", ".s").stdout.split() == [b".s", b".s4"]
    refused = run_kaskade("-c", s3_cluster.config_path, "ls", ".s3/", check=False)
    assert refused.returncode == PERMISSION_DENIED and refused.stdout == b""
    assert b"secret" in s3_cluster.run("--admin", "ls", ".s3/").stdout


def test_direct_listings_that_wait_behind_others_get_slow_down(start_cluster):
    """The delay lets the 32 running listings pass at most 240 in the request timeout."""
    cluster = start_cluster(nodes=3, s3=True, network_delay_ms=100)
    Endpoint.from_cluster(cluster).create_client().create_bucket(Bucket="clips")
    with run_gateway(cluster, "--request-timeout-s=3") as (endpoint, _), contextlib.ExitStack() as stack:
        target = "/clips?list-type=2"
        wait_until(lambda: endpoint.send_signed("GET", target, {})[0] == 200, "the gateway has cached the bucket")
        request = format_header("GET", target, endpoint.sign_request("GET", target, {})[0])
        connections = [stack.enter_context(endpoint.connect()) for _ in range(400)]
        for connection in connections:
            connection.sendall(request)
        responses = [http.client.HTTPResponse(connection) for connection in connections]
        for response in responses:
            response.begin()
        bodies = [response.read() for response in responses]
    assert any(b"<Code>SlowDown</Code><Message>too many listings" in body for body in bodies), set(bodies)
    assert {response.status for response in responses} <= {200, 503}
