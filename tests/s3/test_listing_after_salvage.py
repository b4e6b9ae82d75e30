"""A bucket can be listed and repaired after a salvage has restored some of its objects without their metadata."""

import os
import shutil

import pytest

from cluster.bulk_client import BulkClient, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory
from promises.faults import apply_faults
from s3.endpoint import Endpoint, get_outcome, has_upload_keys, run_gateway, start_upload


@pytest.fixture(scope="module")
def salvaged_bucket(start_module_cluster):
    """Returns the cluster, an S3 client and the keys of the bucket `clips`."""
    cluster = start_module_cluster(nodes=3, groups=1, s3=True, capacity_bytes=64_000_000)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    keys = [f"clip-{index}" for index in range(400)]
    with BulkClient(cluster) as client:
        for key in keys:
            s3.put_object(Bucket="clips", Key=key, Body=os.urandom(60_000))
            run_requests(lambda name: client.put_object(name, os.urandom(8000)), [b"%d" % n for n in range(60)])
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", 0, 1, 2)
    apply_faults(cluster, "wipe", 1, 2)
    shutil.rmtree(get_data_directory(cluster, 0) / "index")
    apply_faults(cluster, "restart", 0, 1, 2)
    for node in range(3):
        cluster.wait_for_node(node, up=True, generation=2)
    cluster.run("declare-lost", "--yes", "--timeout-s", 30)
    cluster.wait_until_clean()
    s3.create_bucket(Bucket="clips")
    return cluster, s3, keys


def find_unreadable_key(s3, keys):
    return next(key for key in keys if get_outcome(s3.head_object, Bucket="clips", Key=key) == "500")


def test_bucket_can_be_listed(salvaged_bucket):
    _, s3, keys = salvaged_bucket
    outcome = get_outcome(s3.list_objects_v2, Bucket="clips")
    assert_promise(outcome == "OK", outcome)
    sizes = {entry["Key"]: entry["Size"] for entry in s3.list_objects_v2(Bucket="clips")["Contents"]}
    readable_keys = {key for key in keys if get_outcome(s3.head_object, Bucket="clips", Key=key) == "OK"}
    assert readable_keys and sizes == {key: 60_000 if key in readable_keys else 0 for key in keys}


def test_upload_over_a_salvaged_object_can_be_aborted(salvaged_bucket):
    cluster, s3, keys = salvaged_bucket
    upload, _ = start_upload(s3, "clips", find_unreadable_key(s3, keys), [b"part"])
    assert get_outcome(s3.abort_multipart_upload, **upload) == "OK"
    with run_gateway(cluster, "--sweep-interval-s=1", "--reader-grace-period-s=1"):
        wait_until(lambda: not has_upload_keys(cluster, upload["UploadId"]), "the sweep of the upload")


def test_completion_replaces_a_salvaged_object(salvaged_bucket):
    _, s3, keys = salvaged_bucket
    key, data = find_unreadable_key(s3, keys), os.urandom(60_000)
    assert get_outcome(s3.complete_multipart_upload, **start_upload(s3, "clips", key, [data])[1]) == "OK"
    assert s3.get_object(Bucket="clips", Key=key)["Body"].read() == data
