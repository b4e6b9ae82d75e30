"""A completion whose key other clients write in a loop."""

import functools
import hashlib

import pytest

from cluster.known_issues import assert_promise
from s3.endpoint import get_outcome, run_gateway, start_upload
from s3.test_overlapping_requests import repeat_in_background

REQUEST_TIMEOUT_S = 5
WRITER_COUNT = 6
COMPLETION_COUNT = 3


@pytest.fixture(scope="module")
def s3_cluster(start_module_cluster):
    """The delays widen the window between the completion's read of the key and its write."""
    return start_module_cluster(nodes=3, groups=4, s3=True, sync_delay_ms=30, network_delay_ms=1)


def complete_beside_writes(s3_cluster, s3, bucket, write_key, expected_etag=None):
    completions = [start_upload(s3, bucket, "clip", [b"part"])[1] for _ in range(COMPLETION_COUNT)]
    with run_gateway(s3_cluster, f"--request-timeout-s={REQUEST_TIMEOUT_S}") as (other_endpoint, _):
        client = other_endpoint.create_client()
        if expected_etag:  # An older boto3 lacks the parameter IfMatch.
            client.meta.events.register(
                "before-sign.s3", lambda request, **_: request.headers.add_header("If-Match", expected_etag)
            )
        with repeat_in_background(write_key, WRITER_COUNT):
            for completion in completions:
                s3.put_object(Bucket=bucket, Key="clip", Body=b"put")  # Satisfies the condition of a put again.
                outcome = get_outcome(client.complete_multipart_upload, **completion)
                assert_promise(outcome == "OK", outcome)


def test_continuous_deletes_do_not_starve_a_completion(s3_cluster, s3, bucket):
    complete_beside_writes(s3_cluster, s3, bucket, functools.partial(s3.delete_object, Bucket=bucket, Key="clip"))


def test_continuous_writes_do_not_starve_a_completion(s3_cluster, endpoint, s3, bucket):
    condition = {"If-Match": f'"{hashlib.md5(b"put").hexdigest()}"'}
    put_key = functools.partial(endpoint.send_signed, "PUT", f"/{bucket}/clip", condition, b"put")
    complete_beside_writes(s3_cluster, s3, bucket, put_key)


def test_puts_with_one_etag_do_not_starve_a_conditional_completion(s3_cluster, endpoint, s3, bucket):
    put_key = functools.partial(endpoint.send_signed, "PUT", f"/{bucket}/clip", {}, b"put")
    complete_beside_writes(s3_cluster, s3, bucket, put_key, expected_etag=f'"{hashlib.md5(b"put").hexdigest()}"')
