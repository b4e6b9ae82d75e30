"""A bucket's CORS rules apply to every response, errors included."""

import contextlib
import select
import time

import pytest

from cluster.known_issues import assert_promise
from s3.endpoint import MIB, format_header, run_gateway
from s3.test_browsers import send_unsigned
from s3.test_slow_transfers import read_response

ORIGIN = "https://www.example.com"
CACHE_EXPIRY_S = 5


@pytest.mark.parametrize("has_trigger", [True, pytest.param(False, marks=pytest.mark.long)])
def test_not_implemented_has_the_cors_headers(endpoint, s3, bucket, has_trigger):
    """The control gets status 400."""
    rule = {"AllowedOrigins": [ORIGIN], "AllowedMethods": ["PUT"]}
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [rule]})
    time.sleep(CACHE_EXPIRY_S)
    refused_header = {"x-amz-acl": "public-read"} if has_trigger else {"Content-MD5": "A" * 22 + "=="}
    headers, _ = endpoint.sign_request("PUT", f"/{bucket}/a", {"Origin": ORIGIN, **refused_header})
    status, response_headers, body = send_unsigned(endpoint, "PUT", f"/{bucket}/a", headers, b"data")
    assert status == (501 if has_trigger else 400), body
    assert_promise(response_headers["Access-Control-Allow-Origin"] == ORIGIN, dict(response_headers))


def test_refusal_at_the_request_timeout_has_the_cors_headers(s3_cluster, s3, bucket):
    rule = {"AllowedOrigins": [ORIGIN], "AllowedMethods": ["PUT"]}
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [rule]})
    options = ("--memory-budget-mib=64", "--request-timeout-s=1")
    with run_gateway(s3_cluster, *options) as (endpoint, _), contextlib.ExitStack() as stack:
        headers, _ = endpoint.sign_request("PUT", f"/{bucket}/a", {"Origin": ORIGIN, "Content-Length": str(64 * MIB)})
        connections = [stack.enter_context(endpoint.connect()) for _ in range(5)]  # The budget admits 4.
        for connection in connections:
            connection.sendall(format_header("PUT", f"/{bucket}/a", headers))
        response = read_response(select.select(connections, [], [], 20)[0][0])
        assert (response.status, response.headers["Access-Control-Allow-Origin"]) == (503, ORIGIN)
