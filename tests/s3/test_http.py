"""Signatures, body encodings and limits, with requests that no SDK would build."""

import base64
import hashlib
import os
import signal
import time
import zlib
from urllib.parse import unquote_plus, urlsplit
from xml.etree import ElementTree

import pytest

from cluster.harness import wait_until
from s3.endpoint import MIB, Endpoint, expect_error, format_header, generate_bytes, is_listening, run_gateway


def assert_error(response, status, code):
    assert response[0] == status and f"<Code>{code}</Code>".encode() in response[1], response


def read_until_closed(connection):
    return connection.makefile("rb").read()


def put_chunks(endpoint, target, chunks, checksum, signed, corrupt=lambda body: body):
    """Sends an aws-chunked body with a trailing CRC32."""
    mode = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" if signed else "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
    headers, sign_text = endpoint.sign_request("PUT", target, {
        "X-Amz-Content-SHA256": mode,
        "Content-Encoding": "aws-chunked",
        "x-amz-trailer": "x-amz-checksum-crc32",
        "x-amz-decoded-content-length": str(sum(map(len, chunks))),
    })
    signature, body = headers["Authorization"][-64:], b""
    for chunk in [*chunks, b""]:
        signature = sign_text("PAYLOAD", signature, hashlib.sha256().hexdigest(), hashlib.sha256(chunk).hexdigest())
        extension = f";chunk-signature={signature}" if signed else ""
        body += f"{len(chunk):x}{extension}\r\n".encode() + (chunk + b"\r\n" if chunk else b"")
    trailer = b"x-amz-checksum-crc32:" + base64.b64encode(checksum.to_bytes(4, "big"))
    signature = sign_text("TRAILER", signature, hashlib.sha256(trailer + b"\n").hexdigest())
    body += trailer + (f"\r\nx-amz-trailer-signature:{signature}" if signed else "").encode() + b"\r\n\r\n"
    return endpoint.send_request("PUT", target, headers, corrupt(body))


@pytest.mark.parametrize("signed", [False, True])
@pytest.mark.parametrize("chunk_size", [9000, MIB])
def test_chunked_body_is_stored_only_if_intact(endpoint, s3, bucket, signed, chunk_size):
    chunks = [generate_bytes(chunk_size, seed) for seed in range(3)]
    checksum, target = zlib.crc32(b"".join(chunks)), f"/{bucket}/a"
    assert_error(put_chunks(endpoint, target, chunks, checksum ^ 1, signed), 400, "BadDigest")
    truncated = put_chunks(endpoint, target, chunks, checksum, signed, lambda body: body[:-500])
    assert_error(truncated, 400, "IncompleteBody")
    changed = put_chunks(endpoint, target, chunks, checksum, signed, lambda body: body.replace(chunks[1], chunks[2]))
    assert_error(changed, *((403, "SignatureDoesNotMatch") if signed else (400, "BadDigest")))
    with expect_error("NoSuchKey"):
        s3.get_object(Bucket=bucket, Key="a")
    assert put_chunks(endpoint, target, chunks, checksum, signed)[0] == 200
    response = s3.get_object(Bucket=bucket, Key="a")
    assert response["Body"].read() == b"".join(chunks) and "ContentEncoding" not in response


def test_wrong_digest_or_cut_connection_keeps_the_old_object(endpoint, s3, bucket):
    s3.put_object(Bucket=bucket, Key="a", Body=b"old")
    target = f"/{bucket}/a"
    for name, value, code in [
        ("Content-MD5", base64.b64encode(bytes(16)).decode(), "BadDigest"),
        ("x-amz-checksum-crc64nvme", base64.b64encode(bytes(8)).decode(), "BadDigest"),
        ("X-Amz-Content-SHA256", "0" * 64, "XAmzContentSHA256Mismatch"),
    ]:
        assert_error(endpoint.send_signed("PUT", target, {name: value}, b"new"), 400, code)
    with endpoint.connect() as connection:
        headers, _ = endpoint.sign_request("PUT", target, {"Content-Length": str(3 * MIB)})
        connection.sendall(format_header("PUT", target, headers) + bytes(2 * MIB))
        connection.shutdown(1)
        assert b"IncompleteBody" in read_until_closed(connection)
    assert s3.get_object(Bucket=bucket, Key="a")["Body"].read() == b"old"


def test_unsigned_altered_and_expired_requests_are_refused(endpoint, s3, bucket):
    target = f"/{bucket}/a"
    s3.put_object(Bucket=bucket, Key="a", Body=b"a")
    assert_error(endpoint.send_request("GET", target, {}), 403, "AccessDenied")
    wrong_secret = Endpoint(endpoint.url, endpoint.access_key, "0" * 40)
    assert_error(wrong_secret.send_signed("GET", target, {}), 403, "SignatureDoesNotMatch")
    headers, _ = endpoint.sign_request("PUT", f"/{bucket}/b", {})
    assert_error(endpoint.send_request("PUT", target, headers), 403, "SignatureDoesNotMatch")
    added_header = {**headers, "x-amz-copy-source": target}
    assert_error(endpoint.send_request("PUT", f"/{bucket}/b", added_header), 403, "AccessDenied")
    old_date = {**headers, "X-Amz-Date": "20200101T000000Z"}
    assert_error(endpoint.send_request("PUT", f"/{bucket}/b", old_date), 403, "RequestTimeTooSkewed")

    def presign(expiry_s, **parameters):
        url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "a", **parameters}, expiry_s)
        return f"{target}?{urlsplit(url).query}"

    assert endpoint.send_request("GET", presign(600), {}) == (200, b"a")
    assert_error(endpoint.send_request("DELETE", presign(600), {}), 403, "SignatureDoesNotMatch")
    expiring_target = presign(1)
    time.sleep(1)
    assert_error(endpoint.send_request("GET", expiring_target, {}), 403, "AccessDenied")
    assert_error(endpoint.send_request("GET", presign(600, ResponseContentType="a\r\nb"), {}), 400, "InvalidArgument")


def test_unsupported_features_are_refused(s3, bucket):
    for option in ({"ACL": "public-read"}, {"ServerSideEncryption": "AES256"}, {"Tagging": "a=b"}):
        with expect_error("NotImplemented"):
            s3.put_object(Bucket=bucket, Key="a", Body=b"a", **option)
    with expect_error("NotImplemented"):
        s3.delete_bucket_website(Bucket=bucket)
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_body_with_undeclared_framing_is_refused(endpoint, s3, bucket):
    target, body = f"/{bucket}/a", b"4\r\ndata\r\n0\r\n\r\n"
    for payload_hash in ("UNSIGNED-PAYLOAD", hashlib.sha256(body).hexdigest()):
        for header in ({"Content-Encoding": "gzip, AWS-chunked"}, {"x-amz-decoded-content-length": "4"}):
            response = endpoint.send_signed("PUT", target, {"X-Amz-Content-SHA256": payload_hash, **header}, body)
            assert_error(response, 400, "InvalidArgument")
    http_trailer = b"4\r\ndata\r\n0\r\nx-amz-checksum-crc32: AAAAAA==\r\n\r\n"
    response = endpoint.send_signed("PUT", target, {"Transfer-Encoding": "chunked"}, http_trailer)
    assert_error(response, 400, "MalformedTrailerError")
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_write_is_refused_if_part_of_it_would_be_ignored(endpoint, s3, bucket):
    etag = s3.put_object(Bucket=bucket, Key="a", Body=b"old")["ETag"]
    s3.put_object(Bucket=bucket, Key="source", Body=b"new")
    copy = {"x-amz-copy-source": f"{bucket}/source"}
    crc32 = base64.b64encode(zlib.crc32(b"new").to_bytes(4, "big")).decode()
    for method, headers, body, status, code in [
        ("PUT", {**copy, "x-amz-checksum-crc32": "AAAAAA=="}, b"", 501, "NotImplemented"),
        ("PUT", {**copy, "Content-MD5": base64.b64encode(bytes(16)).decode()}, b"", 400, "BadDigest"),
        ("PUT", {**copy, "x-amz-copy-source-if-unmodified-since": "yesterday"}, b"", 400, "InvalidArgument"),
        ("PUT", copy, b"body", 400, "UnexpectedContent"),
        ("DELETE", {"Transfer-Encoding": "chunked"}, b"1\r\na\r\n0\r\n\r\n", 400, "UnexpectedContent"),
        ("PUT", {"x-amz-checksum-crc32": crc32, "x-amz-sdk-checksum-algorithm": "SHA1"}, b"new", 400, "BadDigest"),
        ("PUT", {"If-None-Match": f"W/{etag}"}, b"new", 412, "PreconditionFailed"),
        ("PUT", {"If-None-Match": ""}, b"new", 400, "InvalidArgument"),
    ]:
        assert_error(endpoint.send_signed(method, f"/{bucket}/a", headers, body), status, code)
    assert s3.get_object(Bucket=bucket, Key="a")["Body"].read() == b"old"


def test_additions_of_sdks_and_cdns_are_accepted(endpoint, bucket):
    target = f"/{bucket}/a?x-amz-sdk-checksum-algorithm=CRC32&x-id=PutObject&x-amz-checksum-crc32="
    assert_error(endpoint.send_signed("PUT", target + "AAAAAQ%3D%3D", {}, b"data"), 400, "BadDigest")
    assert endpoint.send_signed("PUT", target + "AAAAAA%3D%3D", {}, b"data")[0] == 200
    target = f"/{bucket}/a?v=2&x-amz-checksum-mode=ENABLED&x-id=GetObject"
    headers = {**endpoint.sign_request("GET", target, {})[0], "X-Amz-Cf-Id": "a", "X-Amzn-Trace-Id": "b", "Via": "c"}
    assert endpoint.send_request("GET", target, headers) == (200, b"data")
    weak_etag = f'W/"{hashlib.md5(b"data").hexdigest()}"'
    assert endpoint.send_request("GET", target, {**headers, "If-None-Match": weak_etag})[0] == 304


@pytest.mark.parametrize("listing, marker_names", [
    ("marker", {"Marker", "NextMarker"}),
    ("list-type=2&start-after", {"StartAfter"}),
    ("versions=&key-marker", {"KeyMarker", "NextKeyMarker"}),
    ("uploads=&key-marker", {"KeyMarker", "NextKeyMarker"}),
])
def test_listing_encodes_every_key_field(endpoint, s3, bucket, listing, marker_names):
    for key in ("%41+a", "%41+b%41+c", "%41+d"):
        s3.put_object(Bucket=bucket, Key=key)
        s3.create_multipart_upload(Bucket=bucket, Key=key)
    page_size = "max-uploads=2" if "uploads" in listing else "max-keys=2"
    query = f"{listing}=%2541%2B&prefix=%2541%2B&delimiter=%2541%2B&encoding-type=url&{page_size}"
    status, body = endpoint.send_signed("GET", f"/{bucket}?{query}", {})
    assert status == 200
    root = ElementTree.fromstring(body)
    for name in {"Prefix", "Delimiter", "Key", *marker_names}:
        values = [unquote_plus(element.text) for element in root.findall(f".//{{*}}{name}")]
        assert values and all(value.startswith("%41+") for value in values), (name, values)


def test_continue_is_sent_only_to_an_acceptable_request(endpoint, bucket):
    for size, expected in ((3, b"HTTP/1.1 100"), (6 << 30, b"HTTP/1.1 400")):
        headers, _ = endpoint.sign_request("PUT", f"/{bucket}/a", {"Content-Length": str(size)})
        with endpoint.connect() as connection:
            connection.sendall(format_header("PUT", f"/{bucket}/a", {**headers, "Expect": "100-continue"}))
            assert connection.makefile("rb").read(12) == expected


def test_oversized_input_is_refused(endpoint, bucket):
    assert_error(endpoint.send_signed("GET", "/", {"Padding": "a" * 16384}), 400, "RequestHeaderSectionTooLarge")
    assert_error(endpoint.send_signed("PUT", f"/{bucket}/a", {"x-amz-meta-a": "a" * 2048}), 400, "MetadataTooLarge")
    too_long = {"Content-Length": str(4 * MIB + 1)}
    assert_error(endpoint.send_signed("POST", f"/{bucket}?delete", too_long), 400, "MaxMessageLengthExceeded")


def test_virtual_host_names_the_bucket(s3_cluster, s3, bucket):
    with run_gateway(s3_cluster, "--domain=s3.test") as (other, _):
        assert other.send_signed("PUT", "/a/b", {"Host": f"{bucket}.s3.test:80"}, b"data")[0] == 200
    assert s3.get_object(Bucket=bucket, Key="a/b")["Body"].read() == b"data"


def test_virtual_host_of_an_unknown_domain_is_refused(endpoint, s3, bucket):
    response = endpoint.send_signed("PUT", f"/{bucket}/a", {"Host": "other.s3.test"}, b"data")
    assert_error(response, 400, "InvalidRequest")
    assert b"--domain" in response[1]
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_stalled_connections_are_closed(s3_cluster, bucket):
    with run_gateway(s3_cluster, "--stall-timeout-s=2") as (other, _):
        headers, _ = other.sign_request("PUT", f"/{bucket}/a", {"Content-Length": "9"})
        with other.connect() as silent, other.connect() as in_body, other.connect() as trickling:
            in_body.sendall(format_header("PUT", f"/{bucket}/a", headers) + b"a")
            trickling.sendall(b"GET /")
            with pytest.raises(OSError):
                for _ in range(1200):
                    trickling.sendall(b"a")
                    time.sleep(0.1)
            assert read_until_closed(silent) == b""
            assert b"<Code>RequestTimeout</Code>" in read_until_closed(in_body)


def test_connections_past_the_limit_are_refused(s3_cluster):
    with run_gateway(s3_cluster, "--max-connections=4") as (other, _):
        connections = [other.connect() for _ in range(5)]
        responses = []
        for connection in connections:
            connection.sendall(b"GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
            responses.append(connection.makefile("rb").read(12))
        assert (responses[0], responses[-1]) == (b"HTTP/1.1 403", b"HTTP/1.1 503")
        for connection in connections:
            connection.close()


def test_running_request_finishes_after_sigterm(s3_cluster, s3, bucket):
    with run_gateway(s3_cluster) as (other, pid), other.connect() as connection:
        headers, _ = other.sign_request("PUT", f"/{bucket}/a", {"Content-Length": "4"})
        connection.sendall(format_header("PUT", f"/{bucket}/a", {**headers, "Expect": "100-continue"}))
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_listening(other.get_address()), "the listener to close")
        connection.sendall(b"data")
        assert read_until_closed(connection).startswith(b"HTTP/1.1 200")
    assert s3.get_object(Bucket=bucket, Key="a")["Body"].read() == b"data"
