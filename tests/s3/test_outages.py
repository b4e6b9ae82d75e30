"""The gateway while groups are unavailable, and while the disks are full."""

import itertools
import os
import signal

import pytest
from botocore.exceptions import ClientError

from cluster.harness import wait_until
from s3.endpoint import Endpoint, run_gateway
from s3.measure_outage import BUCKET, EXPECTED_STATUSES, send_request, send_requests, start_outage


def test_only_requests_for_unavailable_groups_wait(start_cluster):
    cluster = start_cluster(nodes=9, groups=64, s3=True)
    outage = start_outage(cluster, 40)
    keys = [key for key in outage.keys if key not in outage.unavailable_keys]
    assert len(keys) >= 20
    with run_gateway(cluster, exit_code=-signal.SIGKILL) as (new_endpoint, pid):
        assert [bucket["Name"] for bucket in new_endpoint.create_client().list_buckets()["Buckets"]] == [BUCKET]
        for method, expected_status in EXPECTED_STATUSES.items():
            for endpoint in (Endpoint.from_cluster(cluster), new_endpoint):
                assert set(send_requests(endpoint, method, keys, 20).values()) == {expected_status}
        assert send_request(new_endpoint, "GET", f"/{BUCKET}/{keys[0]}", 20) == 404
        assert cluster.run("head", f".s3/b/{BUCKET}", "--timeout-s=1", check=False).returncode != 0
        os.kill(pid, signal.SIGKILL)


def test_full_cluster_frees_the_space_of_multipart_objects(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, capacity_bytes=64 << 20, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    for name in (BUCKET, "empty"):
        s3.create_bucket(Bucket=name)
    open_upload = s3.create_multipart_upload(Bucket=BUCKET, Key="open")["UploadId"]
    with pytest.raises(ClientError, match="InsufficientStorage|InternalError"):
        for index in itertools.count():
            upload = {"Bucket": BUCKET, "Key": f"clip-{index}"}
            upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
            etag = s3.upload_part(**upload, PartNumber=1, Body=bytes(900_000))["ETag"]
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    s3.abort_multipart_upload(Bucket=BUCKET, Key="open", UploadId=open_upload)
    s3.delete_bucket(Bucket="empty")
    for entry in s3.list_objects_v2(Bucket=BUCKET)["Contents"]:
        s3.delete_object(Bucket=BUCKET, Key=entry["Key"])
    with run_gateway(cluster, "--sweep-interval-s=1", "--reader-grace-period-s=1") as (endpoint, _):
        wait_until(lambda: endpoint.send_signed("PUT", f"/{BUCKET}/small", {}, b"x")[0] == 200, "free space")
