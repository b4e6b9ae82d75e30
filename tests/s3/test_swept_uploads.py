"""Requests for an upload of which the collection has left only the result of its completion."""

from cluster.harness import wait_until
from s3.endpoint import Endpoint, get_outcome, has_upload_keys, run_gateway, start_upload


def test_only_the_completion_of_a_swept_upload_succeeds(start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    upload, completion = start_upload(s3, "clips", "clip", [b"part"])
    s3.complete_multipart_upload(**completion)
    s3.put_object(Bucket="clips", Key="clip", Body=b"newer")
    with run_gateway(cluster, "--sweep-interval-s=1", "--reader-grace-period-s=1", "--upload-lifetime-s=1"):
        wait_until(lambda: not has_upload_keys(cluster, upload["UploadId"]), "the sweep of the upload")
    assert get_outcome(s3.abort_multipart_upload, **upload) == "NoSuchUpload"
    assert get_outcome(s3.list_parts, **upload) == "NoSuchUpload"
    assert get_outcome(s3.upload_part, **upload, PartNumber=1, Body=b"late") == "NoSuchUpload"
    assert get_outcome(s3.complete_multipart_upload, **completion) == "OK"
    assert s3.get_object(Bucket="clips", Key="clip")["Body"].read() == b"newer"
    assert not has_upload_keys(cluster, upload["UploadId"])
