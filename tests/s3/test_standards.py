"""Details of RFC 9110, RFC 9112 and the S3 model."""

import http.client
import re
from urllib.parse import urlsplit

import boto3
import botocore.session
import pytest
from botocore.config import Config

from s3.endpoint import REGION, create_certificate, format_header, run_gateway, start_upload


def exchange(endpoint, data):
    """Sends `data`, and returns all responses up to the end of the connection."""
    with endpoint.connect() as connection:
        connection.sendall(data)
        return connection.makefile("rb").read()


def format_signed(endpoint, method, target, headers):
    return format_header(method, target, endpoint.sign_request(method, target, headers)[0])


def test_gateway_serves_as_the_http_proxy_of_its_clients(s3_cluster, endpoint, bucket):
    with run_gateway(s3_cluster, "--domain=s3.test") as (proxy, _):
        for style, url in [("path", proxy.url), ("path", "http://s3.test:80"), ("virtual", "http://s3.test")]:
            config = Config(signature_version="s3v4", proxies={"http": proxy.url}, s3={"addressing_style": style})
            session = boto3.Session(endpoint.access_key, endpoint.secret_key, region_name=REGION)
            client = session.client("s3", endpoint_url=url, config=config)
            client.put_object(Bucket=bucket, Key="a b", Body=url.encode())
            assert client.get_object(Bucket=bucket, Key="a b")["Body"].read() == url.encode()
            assert client.list_objects_v2(Bucket=bucket)["KeyCount"] == 1


def test_absolute_target_overrides_the_host_header(endpoint, bucket):
    headers = {**endpoint.sign_request("HEAD", f"/{bucket}", {})[0], "Host": "other"}
    assert endpoint.send_request("HEAD", f"{endpoint.url}/{bucket}", headers)[0] == 200


@pytest.mark.parametrize("hosts", [b"", b"Host: a\r\nHost: b\r\n"])
def test_request_needs_one_host(endpoint, hosts):
    assert exchange(endpoint, b"GET / HTTP/1.1\r\n" + hosts + b"\r\n").startswith(b"HTTP/1.1 400")


def test_line_breaks_before_a_request_are_ignored(endpoint, bucket):
    put = format_signed(endpoint, "PUT", f"/{bucket}/a", {"Content-Length": "4"}) + b"data"
    get = format_signed(endpoint, "GET", f"/{bucket}/a", {"Connection": "close"})
    responses = exchange(endpoint, b"\r\n" + put + b"\r\n\r\n" + get)
    assert responses.count(b"HTTP/1.1 200") == 2 and responses.endswith(b"data")


def test_http_1_0_gets_no_interim_response(endpoint, bucket):
    put = format_signed(endpoint, "PUT", f"/{bucket}/a", {"Content-Length": "4", "Expect": "100-continue"})
    assert exchange(endpoint, put.replace(b"HTTP/1.1", b"HTTP/1.0") + b"data").startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("target, expected",
                         [("/", {"GET"}), ("/clips/a", {"DELETE", "GET", "HEAD", "OPTIONS", "POST", "PUT"})])
def test_refused_method_lists_the_allowed_ones(endpoint, target, expected):
    connection = http.client.HTTPConnection(*endpoint.get_address())
    connection.request("PATCH", target, headers=endpoint.sign_request("PATCH", target, {})[0])
    response = connection.getresponse()
    assert (response.status, set(response.headers["Allow"].split(", "))) == (405, expected)


def test_suffix_of_an_empty_object_is_satisfiable(endpoint, s3, bucket):
    s3.put_object(Bucket=bucket, Key="empty", Body=b"")
    assert endpoint.send_signed("GET", f"/{bucket}/empty", {"Range": "bytes=-5"}) == (200, b"")
    assert endpoint.send_signed("GET", f"/{bucket}/empty", {"Range": "bytes=-0"})[0] == 416


def test_responses_state_the_algorithm_and_type_of_a_checksum(endpoint, s3, bucket):
    stored = s3.put_object(Bucket=bucket, Key="a", Body=b"data", ChecksumAlgorithm="SHA256")
    assert stored["ResponseMetadata"]["HTTPHeaders"]["x-amz-checksum-type"] == "FULL_OBJECT"
    _, result = endpoint.send_signed("PUT", f"/{bucket}/b", {"x-amz-copy-source": f"{bucket}/a"})
    assert b"<ChecksumType>FULL_OBJECT</ChecksumType>" in result
    s3.put_object(Bucket=bucket, Key="plain", Body=b"data")
    s3.create_multipart_upload(Bucket=bucket, Key="c", ChecksumAlgorithm="CRC32")
    objects = [(b"SHA256", b"FULL_OBJECT")] * 2
    for query, expected in [("", objects), ("list-type=2", objects), ("versions=", objects),
                            ("uploads=", [(b"CRC32", b"COMPOSITE")])]:
        _, listing = endpoint.send_signed("GET", f"/{bucket}?{query}", {})
        assert re.findall(rb"<ChecksumAlgorithm>(\w*)</ChecksumAlgorithm><ChecksumType>(\w*)<", listing) == expected


def test_location_of_a_completion_is_the_url_of_the_object(s3_cluster, endpoint, bucket, tmp_path):
    certificate, key = create_certificate(s3_cluster, tmp_path)
    with run_gateway(s3_cluster, "--tls-certificate", certificate, "--tls-key", key, ca_file=certificate) as (tls, _):
        for gateway in (endpoint, tls):
            client = gateway.create_client()
            _, completion = start_upload(client, bucket, "a/b c+", [b"part"])
            assert client.complete_multipart_upload(**completion)["Location"] == f"{gateway.url}/{bucket}/a/b%20c%2B"


def test_refusal_names_the_operation_of_the_s3_model(endpoint, bucket):
    # A new session, since requests modify the model of their client.
    model, names_by_request = botocore.session.Session().get_service_model("s3"), {}
    for name in model.operation_names:
        operation = model.operation_model(name)
        url = urlsplit(operation.http["requestUri"].format(Bucket=bucket, **{"Key+": "a"}))
        has_id = "Id" in getattr(operation.input_shape, "required_members", [])
        if url.query:
            query = "&".join(item if "=" in item else item + "=" for item in url.query.split("&")) + "&id=1" * has_id
            names_by_request.setdefault((operation.http["method"], f"{url.path}?{query}"), []).append(name)
    refusal_count = 0
    for (method, target), names in names_by_request.items():
        status, body = endpoint.send_signed(method, target, {})
        refusal_count += status == 501
        assert status != 501 or any(f"<Message>{name} is not supported.".encode() in body for name in names), body
    assert refusal_count > 50
