"""The sweeper frees the parts of a deleted object on full disks, beside the results of many completions."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster.bulk_client import BulkClient
from cluster.full_stores import fill_cluster
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint, list_part_data, run_gateway, start_upload

SWEEP_OPTIONS = ("--sweep-interval-s=1", "--reader-grace-period-s=1")
RECORD_COUNT = 600
TIMEOUT_S = 30


def test_parts_are_deleted_on_full_disks(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, s3=True, capacity_bytes=64_000_000)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")

    def write_object(key):
        completion = start_upload(s3, "clips", key, [b"part"])[1]
        s3.complete_multipart_upload(**completion)
        return completion["UploadId"]

    def write_and_delete_object(index):
        write_object(f"old-{index}")
        s3.delete_object(Bucket="clips", Key=f"old-{index}")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_and_delete_object, range(RECORD_COUNT)))
    upload_id = write_object("clip")
    with run_gateway(cluster, *SWEEP_OPTIONS):
        wait_until(lambda: len(list_part_data(cluster)) == 1, "only the results of deleted objects remain")
    with BulkClient(cluster) as client:
        fill_cluster(client, 16, bytes(60_000))
    with run_gateway(cluster, *SWEEP_OPTIONS, "--upload-lifetime-s=5"):
        time.sleep(8)
        s3.delete_object(Bucket="clips", Key="clip")
        start_time = time.monotonic()
        while list_part_data(cluster, upload_id) and time.monotonic() < start_time + TIMEOUT_S:
            time.sleep(0.5)
        is_deleted = not list_part_data(cluster, upload_id)
    assert_promise(is_deleted, f"the part remains {TIMEOUT_S} s after the delete, with a grace period of 1 s")
