"""ETags and checksums of concurrent uploads of odd sizes, with each framing of the body and several access keys."""

import base64
import collections
import functools
import hashlib
import random
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from s3.endpoint import MIB, Endpoint, add_key, format_header, generate_bytes, run_gateway
from s3.test_cache_under_load import read_header
from s3.test_versioning_under_faults import NODE_COUNT, inject_faults

SIZES = sorted({
    max(0, base + offset) for base in (0, 64, 65536, MIB // 4, MIB, MIB + MIB // 4, 2 * MIB, 3 * MIB)
    for offset in (-9, -1, 0, 1, 55, 56, 129)
})
ALGORITHMS = ["crc32", "crc64nvme", "sha1", "sha256"]


@functools.cache
def compute_crc64_prefixes():
    """Returns a body and the CRC64NVME of its prefixes by size. Python needs a second for them, so uploads share it."""
    table = list(range(256))
    for _ in range(8):
        table = [value >> 1 ^ (0x9A6C9329AC4BC9B5 if value & 1 else 0) for value in table]
    data, mask, crcs = generate_bytes(SIZES[-1]), (1 << 64) - 1, {}
    crc = mask
    for start, end in zip([0, *SIZES], SIZES):
        for byte in data[start:end]:
            crc = table[(crc ^ byte) & 255] ^ crc >> 8
        crcs[end] = crc ^ mask
    return data, crcs


def compute_checksum(algorithm, data):
    if algorithm == "crc64nvme":
        digest = compute_crc64_prefixes()[1][len(data)].to_bytes(8, "big")
    else:
        digest = zlib.crc32(data).to_bytes(4, "big") if algorithm == "crc32" else hashlib.new(algorithm, data).digest()
    return base64.b64encode(digest).decode()


def encode_chunks(data, generator, trailer=""):
    pieces, offset = [], 0
    while offset < len(data):
        chunk = data[offset:offset + generator.choice([1, 8193, 65536, MIB, MIB + 1])]
        pieces.append(b"%x\r\n%s\r\n" % (len(chunk), chunk))
        offset += len(chunk)
    return b"".join(pieces) + f"0\r\n{trailer}\r\n".encode()


def encode_put(endpoint, target, data, algorithm, generator):
    name, checksum = f"x-amz-checksum-{algorithm}", compute_checksum(algorithm, data)
    payload_hash = generator.choice(["UNSIGNED-PAYLOAD", hashlib.sha256(data).hexdigest(), None])
    headers, body = {name: checksum, "X-Amz-Content-SHA256": payload_hash}, data
    if payload_hash is None:
        body = encode_chunks(data, generator, f"{name}:{checksum}\r\n")
        headers = {"X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding": "aws-chunked",
                   "x-amz-trailer": name, "x-amz-decoded-content-length": str(len(data))}
    headers = endpoint.sign_request("PUT", target, headers)[0]
    if generator.random() < 0.4:
        return format_header("PUT", target, headers | {"Transfer-Encoding": "chunked"}) + encode_chunks(body, generator)
    return format_header("PUT", target, headers | {"Content-Length": str(len(body))}) + body


def send_on_connection(connection, endpoint, method, target, headers):
    connection.sendall(format_header(method, target, endpoint.sign_request(method, target, headers)[0]))
    response = read_header(connection)
    return response, response.read()


def verify_object(connection, endpoint, target, data, algorithm, generator):
    response, body = send_on_connection(connection, endpoint, "GET", target, {"x-amz-checksum-mode": "ENABLED"})
    assert (response.status, response.headers["ETag"]) == (200, f'"{hashlib.md5(data).hexdigest()}"'), body[:500]
    assert body == data and response.headers[f"x-amz-checksum-{algorithm}"] == compute_checksum(algorithm, data)
    if data:
        first, last = sorted(generator.choices(range(len(data)), k=2))
        body = send_on_connection(connection, endpoint, "GET", target, {"Range": f"bytes={first}-{last}"})[1]
        assert body == data[first:last + 1], body[:500]


def upload_and_verify(endpoints, bucket, index):
    """Sends a put, perhaps without its end, and verifies the object and its copy. Returns the outcome."""
    generator, target = random.Random(index), f"/{bucket}/{index}"
    endpoint, algorithm, size = (generator.choice(values) for values in (endpoints, ALGORITHMS, SIZES))
    data = compute_crc64_prefixes()[0][:size] if algorithm == "crc64nvme" else generator.randbytes(size)
    request = encode_put(endpoint, target, data, algorithm, generator)
    if generator.random() < 0.2:
        with endpoint.connect() as connection:
            connection.sendall(request[:generator.choice([len(request) - 1, generator.randrange(len(request))])])
        assert endpoint.send_signed("HEAD", target, {})[0] == 404
        return "aborted"
    with endpoint.connect() as connection:
        connection.sendall(request)
        response = read_header(connection)
        assert (response.status, response.read()) == (200, b"")
        assert response.headers["ETag"] == f'"{hashlib.md5(data).hexdigest()}"'
        verify_object(connection, endpoint, target, data, algorithm, generator)
        algorithm = generator.choice([algorithm, "crc32", "sha256"])
        headers = {"x-amz-copy-source": target, "x-amz-checksum-algorithm": algorithm.upper()}
        body = send_on_connection(connection, endpoint, "PUT", f"{target}-copy", headers)[1]
        assert b"<CopyObjectResult" in body, body
        verify_object(connection, endpoint, f"{target}-copy", data, algorithm, generator)
        for deleted_target in (target, f"{target}-copy"):
            assert send_on_connection(connection, endpoint, "DELETE", deleted_target, {})[0].status == 204
    return "stored"


@pytest.mark.cores(2)
def test_concurrent_uploads_get_their_own_digests(s3_cluster, bucket):
    compute_crc64_prefixes()
    keys = [add_key(s3_cluster) for _ in range(3)]
    with run_gateway(s3_cluster, thread_count=2) as (gateway, _), ThreadPoolExecutor(20) as pool:
        endpoints = [Endpoint(gateway.url, *key) for key in keys]
        outcomes = set(pool.map(functools.partial(upload_and_verify, endpoints, bucket), range(150)))
    assert outcomes == {"stored", "aborted"}


@pytest.mark.long
@pytest.mark.cores(4)
@pytest.mark.parametrize("options", [[], ["--memory-budget-mib=64"]])
def test_uploads_on_shared_connections_survive_node_faults(start_cluster, options):
    compute_crc64_prefixes()
    cluster = start_cluster(nodes=NODE_COUNT, groups=8, s3=True)
    Endpoint.from_cluster(cluster).create_client().create_bucket(Bucket="clips")
    keys, faults_ended, outcomes = [add_key(cluster) for _ in range(3)], threading.Event(), []
    options = ["--max-node-connections=0", *options]
    with run_gateway(cluster, *options, thread_count=4) as (gateway, _), ThreadPoolExecutor(20) as pool:
        endpoints = [Endpoint(gateway.url, *key) for key in keys]

        def run_client(index):
            while not faults_ended.wait(0.2):
                outcomes.append(upload_and_verify(endpoints, "clips", index))
                index += 20

        clients = [pool.submit(run_client, index) for index in range(20)]
        try:
            inject_faults(cluster, random.Random(0), 8)
        finally:
            faults_ended.set()
        for client in clients:
            client.result()
    print(collections.Counter(outcomes))
    assert "stored" in outcomes
