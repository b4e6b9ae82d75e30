"""Each operation reserves its memory before it uses it, so concurrent requests stay near the gateway's budget."""

import collections
import contextlib
import http.client
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import TIMEOUT_S
from cluster.processes import read_peak_memory_bytes
from s3.endpoint import MIB, format_header, run_gateway

BUDGET_MIB = 32


def send_concurrently(cluster, requests):
    """Sends all `requests` before it reads a response, checks the gateway's memory, and counts the statuses."""
    def send_request(connection, request):
        method, target, headers, body = request
        headers, _ = gateway.sign_request(method, target, {"Content-Length": str(len(body)), **headers})
        connection.sendall(format_header(method, target, headers) + body)

    def read_status(connection):
        response = http.client.HTTPResponse(connection)
        response.begin()
        response.read()
        return response.status

    with run_gateway(cluster, f"--memory-budget-mib={BUDGET_MIB}") as (gateway, pid), contextlib.ExitStack() as stack:
        initial_size = read_peak_memory_bytes(pid)
        connections = [stack.enter_context(socket.create_connection(gateway.get_address(), 2 * TIMEOUT_S))
                       for _ in requests]
        with ThreadPoolExecutor(len(requests)) as pool:
            list(pool.map(send_request, connections, requests))
            statuses = collections.Counter(pool.map(read_status, connections))
        assert read_peak_memory_bytes(pid) - initial_size < 2 * BUDGET_MIB * MIB
    return statuses


def test_batch_deletes(s3_cluster, bucket):
    objects = "".join(f"<Object><Key>{index:01000}</Key></Object>" for index in range(1000))
    request = ("POST", f"/{bucket}?delete", {}, f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode())
    assert send_concurrently(s3_cluster, [request] * 60) == {200: 60}


def test_completions_that_name_few_of_many_parts(s3_cluster, endpoint, s3, bucket):
    def upload_part(number):
        assert endpoint.send_signed("PUT", f"{target}&partNumber={number}", {}, b"x")[0] == 200

    upload_id = s3.create_multipart_upload(Bucket=bucket, Key="clip")["UploadId"]
    target = f"/{bucket}/clip?uploadId={upload_id}"
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(upload_part, range(1, 4001)))
    body = b"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>0</ETag></Part></CompleteMultipartUpload>"
    assert send_concurrently(s3_cluster, [("POST", target, {}, body)] * 300) == {400: 300}
    assert send_concurrently(s3_cluster, [("DELETE", target, {}, b"")]) == {204: 1}
    assert upload_id.encode() not in s3_cluster.run("ls", ".s3/n/").stdout


def test_reads_of_a_large_lifecycle_configuration(s3_cluster, s3, bucket):
    rules = [{"ID": f"{index:0200}", "Status": "Disabled", "Filter": {"Prefix": f"{index:0100}"},
              "Expiration": {"Days": 1}} for index in range(1000)]
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": rules})
    assert send_concurrently(s3_cluster, [("GET", f"/{bucket}?lifecycle", {}, b"")] * 150) == {200: 150}


def test_creations_and_listings_of_many_buckets(start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    for round_index in range(3):
        requests = [("PUT", f"/{round_index}-{index:060}", {}, b"") for index in range(250)]
        assert send_concurrently(cluster, requests) == {200: 250}
    assert send_concurrently(cluster, [("GET", "/?max-buckets=1", {}, b"")] * 250) == {200: 250}


@pytest.mark.parametrize("character", ["a", "\t"])
def test_error_quotes_only_the_start_of_a_body(endpoint, bucket, character):
    body = f"<VersioningConfiguration><Status>{character * MIB}</Status></VersioningConfiguration>"
    status, response = endpoint.send_signed("PUT", f"/{bucket}?versioning", {}, body.encode())
    assert status == 400 and b"MalformedXML" in response and len(response) < 16 * 1024
