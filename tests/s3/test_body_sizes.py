"""Bodies and ranges at the boundaries of the gateway's buffers, of TLS records and of the nodes' blocks."""

import base64
import hashlib
import http.client
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest

from s3.endpoint import MIB, create_certificate, format_header, generate_bytes, run_gateway, start_upload

SIZES = [1, 8000, 16384, 16385, 256 * 1024 + 1, MIB - 1, MIB, MIB + 1, 2 * MIB, 2 * MIB + 63]


def format_etag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


def read_response(stream):
    assert stream.readline().startswith(b"HTTP/1.1 200 ")
    headers = http.client.parse_headers(stream)
    return headers["ETag"], stream.read(int(headers["Content-Length"]))


@pytest.mark.parametrize("has_tls", [False, True])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_request_that_follows_a_body_at_once_reads_it(s3_cluster, bucket, tmp_path, has_tls, is_chunked):
    certificate, key = create_certificate(s3_cluster, tmp_path)
    options = ["--tls-certificate", certificate, "--tls-key", key] if has_tls else []
    with run_gateway(s3_cluster, *options, ca_file=certificate if has_tls else None) as (gateway, _):
        connection = socket.socket()
        connection.settimeout(60)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 * 1024)  # The gateway's sends are then partial.
        connection.connect(gateway.get_address())
        if has_tls:
            context = ssl.create_default_context(cafile=certificate)
            connection = context.wrap_socket(connection, server_hostname=s3_cluster.get_host())
        with connection, connection.makefile("rb") as stream:
            for size in SIZES:
                data, target = generate_bytes(size, size), f"/{bucket}/{size}"
                framing = {"Transfer-Encoding": "chunked"} if is_chunked else {"Content-Length": str(size)}
                put = format_header("PUT", target, {**gateway.sign_request("PUT", target, {})[0], **framing})
                body = b"%x\r\n%s\r\n0\r\n\r\n" % (size, data) if is_chunked else data
                get = format_header("GET", target, gateway.sign_request("GET", target, {})[0])
                connection.sendall(put + body + get)
                assert read_response(stream) == (format_etag(data), b"")
                assert read_response(stream) == (format_etag(data), data)


def test_concurrent_uploads_get_their_own_etags(s3, bucket):
    def upload_object(index):
        data = generate_bytes(MIB + index * 100_003, index)
        assert s3.put_object(Bucket=bucket, Key=str(index), Body=data)["ETag"] == format_etag(data)

    with ThreadPoolExecutor(20) as executor:
        list(executor.map(upload_object, range(20)))


@pytest.mark.parametrize("size", [600_001, 3 * MIB + 5])
def test_unaligned_ranges_have_the_right_bytes(s3, bucket, size):
    data = generate_bytes(size)
    s3.put_object(Bucket=bucket, Key="clip", Body=data)
    for start, end in [(1, size), (65_535, 196_608), (65_536, 300_001), (70_001, size - 1), (size - 140_000, size + 1)]:
        response = s3.get_object(Bucket=bucket, Key="clip", Range=f"bytes={start}-{end - 1}")
        assert response["Body"].read() == data[start:end]


def test_copy_has_the_digests_of_its_own_bytes(s3, bucket):
    data = generate_bytes(2 * MIB + 1)
    s3.put_object(Bucket=bucket, Key="single", Body=data, ChecksumAlgorithm="SHA256")
    s3.complete_multipart_upload(**start_upload(s3, bucket, "multipart", [data])[1])
    for source in f"{bucket}/single", f"{bucket}/multipart":
        for algorithm in "SHA1", "SHA256":
            copy = s3.copy_object(Bucket=bucket, Key="copy", CopySource=source, ChecksumAlgorithm=algorithm)
            checksum = base64.b64encode(hashlib.new(algorithm, data).digest()).decode()
            assert copy["CopyObjectResult"]["ETag"] == format_etag(data)
            assert copy["CopyObjectResult"][f"Checksum{algorithm}"] == checksum
    upload, _ = start_upload(s3, bucket, "parts", [])
    for first in 0, 1:
        copied_range = f"bytes={first}-{len(data) - 1}"
        part = s3.upload_part_copy(**upload, PartNumber=1, CopySource=f"{bucket}/single", CopySourceRange=copied_range)
        assert part["CopyPartResult"]["ETag"] == format_etag(data[first:])


def test_cached_bytes_outlive_their_eviction_and_readers_that_leave(s3_cluster, bucket):
    with run_gateway(s3_cluster, "--cache-mib=8") as (gateway, _):
        client, target = gateway.create_client(), f"/{bucket}/clip"
        get = format_header("GET", target, gateway.sign_request("GET", target, {})[0])
        streams = []
        for version, size in enumerate([300_001, MIB + 100_001, 3 * MIB] * 3):
            data = generate_bytes(size, version)
            client.put_object(Bucket=bucket, Key="clip", Body=data)
            for _ in range(4):
                assert client.get_object(Bucket=bucket, Key="clip")["Body"].read() == data
            with gateway.connect() as leaving_connection:
                leaving_connection.sendall(get)
            with gateway.connect() as connection:
                connection.sendall(get)
                assert connection.recv(1, socket.MSG_PEEK) == b"H"
                streams.append((connection.makefile("rb"), data))
        for stream, data in streams:
            with stream:
                assert read_response(stream) == (format_etag(data), data)
