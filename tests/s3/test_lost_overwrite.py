"""An S3 write that was never acknowledged loses its only payload, while its side records take effect."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import wait_until
from promises.faults import apply_faults, give_up_wiped_disks
from promises.test_lost_write import LOST_VALUE, find_segments, get_voters, zero_payload
from s3.endpoint import (
    Endpoint,
    count_routed_records,
    get_outcome,
    has_upload_keys,
    list_part_data,
    run_gateway,
    start_upload,
)
from s3.stored_uploads import FAST_SWEEP, NO_SWEEP

TARGET = {"Bucket": "clips", "Key": "clip"}


def lose_write(cluster, payload, method, **parameters):
    """Sends a request whose entry contains `payload`, and cannot commit. Then it destroys both copies."""
    primary, holder, intact_node = get_voters(cluster)
    with ThreadPoolExecutor(1) as pool, run_gateway(cluster, NO_SWEEP, exit_code=-signal.SIGKILL) as (endpoint, pid):
        s3 = endpoint.create_client()
        get_outcome(s3.head_object, Bucket="clips", Key="absent")  # The gateway reads the bucket and its fence.
        apply_faults(cluster, "pause", intact_node)
        cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=60_000)
        pool.submit(getattr(s3, method), **parameters)
        segments = wait_until(lambda: find_segments(cluster, holder, payload), f"node {holder} has written the entry")
        os.kill(pid, signal.SIGKILL)
    apply_faults(cluster, "kill", 0, 1, 2)
    zero_payload(segments, payload)
    apply_faults(cluster, "wipe", primary)
    apply_faults(cluster, "restart", 0, 1, 2)
    give_up_wiped_disks(cluster)


def wait_for_collection_pass(cluster, s3):
    """The collection of an upload that is aborted now follows the visit of all earlier garbage records."""
    upload, _ = start_upload(s3, "clips", "aborted", [])
    s3.abort_multipart_upload(**upload)
    wait_until(lambda: not has_upload_keys(cluster, upload["UploadId"]), "the collection")


@pytest.mark.parametrize("is_collected_first", [False, True])
def test_restored_multipart_object_keeps_its_parts(start_cluster, is_collected_first):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    s3.complete_multipart_upload(**start_upload(s3, "clips", "clip", [b"acknowledged"])[1])
    native_key = cluster.run_json("ls", ".s3/o/")["key"]
    cluster.apply_fault("kill", "gateway")
    with run_gateway(cluster, *FAST_SWEEP):
        wait_until(lambda: count_routed_records(cluster, "g") == 0, "the collection of the unused parts")
    cluster.wait_until_clean()
    lose_write(cluster, LOST_VALUE, "put_object", **TARGET, Body=LOST_VALUE)
    if not is_collected_first:
        cluster.run("restore-previous", native_key)
    with run_gateway(cluster, *FAST_SWEEP) as (endpoint, _):
        s3 = endpoint.create_client()
        wait_for_collection_pass(cluster, s3)
        if is_collected_first:
            cluster.run("restore-previous", native_key)
        wait_until(lambda: count_routed_records(cluster, "g") == 0, "the end of all garbage records")
        assert s3.get_object(**TARGET)["Body"].read() == b"acknowledged"
        s3.delete_object(**TARGET)
        wait_until(lambda: not list_part_data(cluster), "the collection of the deleted object")


def test_repeated_completion_does_not_acknowledge_an_unreadable_object(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    _, completion = start_upload(s3, "clips", "clip", [b"part"])
    data_id = list_part_data(cluster)[0].rpartition("/")[2].encode()
    manifest_start = bytes([1, 1, len(data_id)]) + data_id  # One part, with the number 1.
    cluster.apply_fault("kill", "gateway")
    cluster.wait_until_clean()
    lose_write(cluster, manifest_start, "complete_multipart_upload", **completion)
    with run_gateway(cluster) as (endpoint, _):
        s3 = endpoint.create_client()
        assert get_outcome(s3.get_object, **TARGET) == "InternalError"
        assert get_outcome(s3.complete_multipart_upload, **completion) == "InternalError"


def test_delete_of_a_lost_version_restores_the_multipart_version_before_it(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_bucket_versioning(Bucket="clips", VersioningConfiguration={"Status": "Enabled"})
    s3.complete_multipart_upload(**start_upload(s3, "clips", "clip", [b"acknowledged"])[1])
    cluster.apply_fault("kill", "gateway")
    cluster.wait_until_clean()
    lose_write(cluster, LOST_VALUE, "put_object", **TARGET, Body=LOST_VALUE)
    with run_gateway(cluster, *FAST_SWEEP) as (endpoint, _):
        s3 = endpoint.create_client()
        wait_for_collection_pass(cluster, s3)
        assert get_outcome(s3.get_object, **TARGET) == "InternalError"
        s3.delete_object(**TARGET, VersionId=s3.head_object(**TARGET)["VersionId"])
        assert s3.get_object(**TARGET)["Body"].read() == b"acknowledged"
