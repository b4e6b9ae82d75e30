"""A completion without a condition, while other clients upload, put and delete its key, or read its upload."""

import contextlib
import functools
import os

import pytest

from cluster.known_issues import assert_promise
from promises.markers import requires_rounds
from s3.endpoint import get_outcome, run_gateway, start_upload
from s3.test_overlapping_requests import repeat_in_background

REQUEST_TIMEOUT_S = 5
UPLOADER_COUNT = 24
WRITER_COUNT = 4
READER_COUNT = 12
DELETER_COUNT = 12
COMPLETION_COUNT = 16


@pytest.fixture(scope="module")
def s3_cluster(start_module_cluster):
    return start_module_cluster(nodes=3, groups=4, s3=True, sync_delay_ms=30, network_delay_ms=1)


@pytest.fixture
def complete_uploads(s3_cluster, s3, bucket):
    """A function that completes uploads of the key "clip", each within the context `create_context(upload_id)`."""
    completions = [start_upload(s3, bucket, "clip", [b"part"])[1] for _ in range(COMPLETION_COUNT)]
    with run_gateway(s3_cluster, f"--request-timeout-s={REQUEST_TIMEOUT_S}") as (other_endpoint, _):
        client = other_endpoint.create_client()

        def send_completions(create_context=contextlib.nullcontext):
            for completion in completions:
                with create_context(completion["UploadId"]):
                    outcome = get_outcome(client.complete_multipart_upload, **completion)
                assert_promise(outcome == "OK", outcome)

        yield send_completions


def upload_object(s3, bucket, key):
    s3.complete_multipart_upload(**start_upload(s3, bucket, key, [os.urandom(16)])[1])


def put_object(endpoint, bucket):
    endpoint.send_signed("PUT", f"/{bucket}/clip", {}, os.urandom(16))


@requires_rounds
@pytest.mark.parametrize("key", ["other", "clip"])
def test_multipart_uploads_do_not_starve_a_completion(s3, bucket, complete_uploads, key):
    with repeat_in_background(functools.partial(upload_object, s3, bucket, key), UPLOADER_COUNT):
        complete_uploads()


@requires_rounds
@pytest.mark.parametrize("reads_upload", [False, True])
def test_puts_and_part_listings_do_not_starve_a_completion(endpoint, bucket, complete_uploads, reads_upload):
    def repeat_reads(upload_id):
        target = f"/{bucket}/clip" + (f"?uploadId={upload_id}" if reads_upload else "")
        return repeat_in_background(functools.partial(endpoint.send_signed, "GET", target, {}), READER_COUNT)

    with repeat_in_background(functools.partial(put_object, endpoint, bucket), WRITER_COUNT):
        complete_uploads(repeat_reads)


@requires_rounds
@pytest.mark.parametrize("deleted_key", ["other", "clip"])
def test_puts_and_deletes_do_not_starve_a_completion(endpoint, bucket, complete_uploads, deleted_key):
    def put_and_delete_object():
        put_object(endpoint, bucket)
        endpoint.send_signed("DELETE", f"/{bucket}/{deleted_key}", {})

    with repeat_in_background(put_and_delete_object, DELETER_COUNT):
        complete_uploads()
