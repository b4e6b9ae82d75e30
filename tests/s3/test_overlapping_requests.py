"""Requests of several steps that overlap each other, puts and the sweeper."""

import contextlib
import http.client
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from s3.endpoint import format_header, get_outcome, list_part_data, run_gateway, start_upload

ROUND_COUNT = 30


@pytest.fixture(scope="module")
def s3_cluster(start_module_cluster):
    """The delays widen the windows between the steps of a request."""
    return start_module_cluster(s3=True, sync_delay_ms=8, network_delay_ms=1)


def run_together(*calls):
    """Each call is a start delay in seconds, a method and its parameters. Returns their outcomes."""

    def run_call(delay_s, method, parameters):
        time.sleep(delay_s)
        return get_outcome(method, **parameters)

    with ThreadPoolExecutor(len(calls)) as pool:
        return list(pool.map(lambda call: run_call(*call), calls))


@contextlib.contextmanager
def repeat_in_background(method, thread_count, **parameters):
    stopped = threading.Event()

    def repeat_call():
        while not stopped.is_set():
            get_outcome(method, **parameters)

    with ThreadPoolExecutor(thread_count) as pool:
        results = [pool.submit(repeat_call) for _ in range(thread_count)]
        try:
            yield
        finally:
            stopped.set()
    for result in results:
        result.result()


def test_overlapping_completions_undo_no_put(s3, bucket):
    for index in range(ROUND_COUNT):
        target = {"Bucket": bucket, "Key": f"clip-{index}"}
        completion = start_upload(s3, bucket, target["Key"], [b"multipart"])[1]
        with ThreadPoolExecutor(1) as pool:
            calls = [(delay_s, s3.complete_multipart_upload, completion) for delay_s in (0, index / 1000)]
            outcomes = pool.submit(run_together, *calls)
            while not outcomes.done() and get_outcome(s3.head_object, **target) != "OK":
                pass
            s3.put_object(**target, Body=b"newer")
        data = s3.get_object(**target)["Body"].read()
        assert_promise((outcomes.result(), data) == (["OK", "OK"], b"newer"), (outcomes.result(), data))


@pytest.mark.parametrize("rival", ["other-part-list", "abort", "replaced-part"])
def test_exactly_one_of_a_completion_and_its_rival_succeeds(s3, bucket, rival):
    with repeat_in_background(s3.put_object, 1, Bucket=bucket, Key="clip", Body=b"put"):
        for index in range(ROUND_COUNT):
            upload, both = start_upload(s3, bucket, "clip", [b"first", b"second"])
            parts = both["MultipartUpload"]["Parts"]
            first, second = ({**upload, "MultipartUpload": {"Parts": [part]}} for part in parts)
            method, parameters = {
                "other-part-list": (s3.complete_multipart_upload, second),
                "abort": (s3.abort_multipart_upload, upload),
                "replaced-part": (s3.upload_part, {**upload, "PartNumber": 1, "Body": b"other"}),
            }[rival]
            outcomes = run_together((0.03, s3.complete_multipart_upload, first), (index * 0.003, method, parameters))
            assert_promise(outcomes.count("OK") == 1 and {*outcomes} < {"OK", "NoSuchUpload", "InvalidPart"}, outcomes)


def test_listings_do_not_cancel_the_deletion_of_an_empty_bucket(s3, bucket):
    with repeat_in_background(s3.list_objects_v2, 8, Bucket=bucket):
        for _ in range(10):
            time.sleep(0.3)  # The listings find the new bucket.
            outcome = get_outcome(s3.delete_bucket, Bucket=bucket)
            assert_promise(outcome == "OK", outcome)
            s3.create_bucket(Bucket=bucket)


def test_continuous_puts_do_not_starve_a_completion(s3, bucket):
    with repeat_in_background(s3.put_object, 3, Bucket=bucket, Key="clip", Body=b"put"):
        for _ in range(5):
            outcome = get_outcome(s3.complete_multipart_upload, **start_upload(s3, bucket, "clip", [b"part"])[1])
            assert_promise(outcome == "OK", outcome)


def test_completion_can_be_repeated_after_its_parts_were_reclaimed(s3_cluster, s3, bucket):
    upload, completion = start_upload(s3, bucket, "clip", [b"part"])
    s3.complete_multipart_upload(**completion)
    s3.put_object(Bucket=bucket, Key="clip", Body=b"newer")
    with run_gateway(s3_cluster, "--sweep-interval-s=1", "--reader-grace-period-s=1"):
        wait_until(lambda: not list_part_data(s3_cluster, upload["UploadId"]), "the reclamation")
        time.sleep(3)  # Further passes.
    assert_promise(get_outcome(s3.complete_multipart_upload, **completion) == "OK", "the repetition was refused")
    assert s3.get_object(Bucket=bucket, Key="clip")["Body"].read() == b"newer"


def test_completion_can_be_repeated_after_the_upload_lifetime(s3_cluster, s3, bucket):
    upload, completion = start_upload(s3, bucket, "clip", [b"part"])
    s3.complete_multipart_upload(**completion)
    s3.delete_object(Bucket=bucket, Key="clip")
    with run_gateway(s3_cluster, "--sweep-interval-s=1", "--reader-grace-period-s=1", "--upload-lifetime-s=1"):
        wait_until(lambda: not list_part_data(s3_cluster, upload["UploadId"]), "the reclamation")
        time.sleep(4)  # Further passes.
    assert_promise(get_outcome(s3.complete_multipart_upload, **completion) == "OK", "the repetition was refused")


def test_abort_deletes_more_than_one_page_of_parts(s3_cluster, s3, bucket):
    upload = start_upload(s3, bucket, "clip", [])[0]
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda number: s3.upload_part(**upload, PartNumber=number, Body=b"part"), range(1, 551)))
    s3.abort_multipart_upload(**upload)
    wait_until(lambda: not list_part_data(s3_cluster, upload["UploadId"]), "the deletion of the parts")


def test_part_is_refused_if_its_bucket_was_deleted_during_its_body(endpoint, s3, bucket):
    target = f"/{bucket}/clip?partNumber=1&uploadId={start_upload(s3, bucket, 'clip', [])[0]['UploadId']}"
    headers, _ = endpoint.sign_request("PUT", target, {"Content-Length": "4", "Expect": "100-continue"})
    with endpoint.connect() as connection:
        connection.sendall(format_header("PUT", target, headers))
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        s3.delete_bucket(Bucket=bucket)
        connection.sendall(b"part")
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert_promise(b"NoSuchBucket" in response.read(), response.status)
