"""A bucket can be listed after a salvage has restored some of its objects without their metadata."""

import os
import shutil

from cluster.bulk_client import BulkClient, run_requests
from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory
from promises.faults import apply_faults
from s3.endpoint import Endpoint, get_outcome


def test_bucket_can_be_listed(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True, capacity_bytes=64_000_000)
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
    cluster.run("declare-lost", "--yes", "--timeout-s", 30)
    cluster.wait_until_clean()
    s3.create_bucket(Bucket="clips")
    outcome = get_outcome(s3.list_objects_v2, Bucket="clips")
    assert_promise(outcome == "OK", outcome)
    sizes = {entry["Key"]: entry["Size"] for entry in s3.list_objects_v2(Bucket="clips")["Contents"]}
    readable_keys = {key for key in keys if get_outcome(s3.head_object, Bucket="clips", Key=key) == "OK"}
    assert readable_keys and sizes == {key: 60_000 if key in readable_keys else 0 for key in keys}
