"""Gateways delete the parts and the results that no garbage record names."""

import os

import pytest

from cluster.harness import wait_until
from promises.faults import apply_faults
from s3.endpoint import (
    Endpoint, count_routed_records, format_routed_prefix, get_outcome, list_part_data, run_gateway, start_upload
)


def start_without_gateway(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    Endpoint.from_cluster(cluster).create_client().create_bucket(Bucket="clips")
    cluster.apply_fault("stop", "gateway")
    return cluster


def upload_part_without_record(cluster, s3):
    """Returns the upload's ID. `ls` escapes some bytes of a record's hash, and `rm` then misses the record."""
    for index in range(100):
        upload, _ = start_upload(s3, "clips", f"orphan-{index}", [b"orphan"])
        record_key = cluster.run("ls", format_routed_prefix("a")).stdout[:-1]
        if cluster.run("rm", os.fsdecode(record_key), check=False).returncode == 0:
            return upload["UploadId"]
        s3.abort_multipart_upload(**upload)
    raise AssertionError("`rm` has missed the records of 100 uploads")


def test_part_without_a_record_is_deleted_in_a_later_term(start_cluster):
    cluster = start_without_gateway(start_cluster)
    with run_gateway(cluster, "--sweep-interval-s=3600") as (endpoint, _):
        s3 = endpoint.create_client()
        orphan_id = upload_part_without_record(cluster, s3)
        completion = start_upload(s3, "clips", "clip", [b"live"])[1]
    for action in ("stop", "restart"):
        apply_faults(cluster, action, *range(3))
    with run_gateway(cluster, "--sweep-interval-s=1", "--reader-grace-period-s=1") as (endpoint, _):
        s3 = endpoint.create_client()
        s3.put_object(Bucket="clips", Key="later", Body=b"")
        wait_until(lambda: not list_part_data(cluster, orphan_id), "the delete of the part without a record")
        s3.complete_multipart_upload(**completion)
        assert s3.get_object(Bucket="clips", Key="clip")["Body"].read() == b"live"


@pytest.mark.long
def test_result_expires_after_its_object(start_cluster):
    cluster = start_without_gateway(start_cluster)
    with run_gateway(cluster, "--sweep-interval-s=1", "--reader-grace-period-s=1", "--lifecycle-day-s=1") as gateway:
        s3 = gateway[0].create_client()
        replaced, current = (start_upload(s3, "clips", "clip", [data])[1] for data in (b"replaced", b"current"))
        for completion in (replaced, current):
            s3.complete_multipart_upload(**completion)
        wait_until(lambda: count_routed_records(cluster, "r") == 1, "the expiry of one result", timeout_s=120)
        assert get_outcome(s3.complete_multipart_upload, **replaced) == "InternalError"
        assert get_outcome(s3.complete_multipart_upload, **current) == "OK"
