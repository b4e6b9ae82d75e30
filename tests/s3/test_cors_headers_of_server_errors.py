"""A bucket's CORS rules apply to every response, errors included."""

import time

from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from s3.test_browsers import send_unsigned

ORIGIN = "https://www.example.com"
CACHE_EXPIRY_S = 5


@parametrize_trigger(mark_known_issue("a status from 500 on gets only the rules that are still cached"))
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
