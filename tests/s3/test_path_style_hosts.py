"""P42: a path-style request works under any host name."""

import pytest

from cluster.known_issues import assert_promise, mark_known_issue
from s3.endpoint import run_gateway

HOST = "store.example.test"


@pytest.mark.parametrize(
    "options",
    [[f"--domain={HOST}"], pytest.param([], marks=mark_known_issue("the Host may also name the bucket `store`"))],
)
def test_path_style_works_with_a_dotted_host(s3_cluster, s3, bucket, options):
    with run_gateway(s3_cluster, *options) as (endpoint, _):
        status, body = endpoint.send_signed("PUT", f"/{bucket}/clip", {"Host": HOST}, b"data")
    assert_promise(status == 200, body)
    assert s3.get_object(Bucket=bucket, Key="clip")["Body"].read() == b"data"
