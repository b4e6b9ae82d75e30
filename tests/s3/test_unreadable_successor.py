"""Noncurrent expiry keeps the versions that are older than one whose bytes are lost."""

from cluster.harness import wait_until
from promises.test_lost_write import LOST_VALUE
from s3.endpoint import Endpoint, get_outcome, list_part_data, run_gateway, start_upload
from s3.test_lifecycle import SHORT_DAYS, make_rule
from s3.test_lost_overwrite import TARGET, lose_write
from s3.test_versioning import enable_versioning, list_versions, read_object


def start_versioned_cluster(start_cluster):
    """Returns the cluster, a client and the ID of the only version of TARGET."""
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    enable_versioning(s3, "clips")
    return cluster, s3, s3.put_object(**TARGET, Body=b"acknowledged")["VersionId"]


def check_expiry_keeps_version(cluster, version_id):
    with run_gateway(cluster, *SHORT_DAYS) as (endpoint, _):
        s3 = endpoint.create_client()
        assert get_outcome(s3.get_object, **TARGET) == "InternalError"
        rule = make_rule("all", {}, NoncurrentVersionExpiration={"NoncurrentDays": 1})
        s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": [rule]})
        for key in ("probe-1", "probe-2"):  # The second is in a later page of the feed than TARGET.
            for body in (b"old", b"new"):
                s3.put_object(Bucket="clips", Key=key, Body=body)
            wait_until(lambda: len(list_versions(s3, "clips", Prefix=key)) == 1, f"the expiry of {key}")
        assert read_object(s3, "clips", "clip", VersionId=version_id) == b"acknowledged"
        s3.put_object(**TARGET, Body=b"readable")
        wait_until(lambda: len(list_versions(s3, "clips", Prefix="clip")) == 1, "the expiry behind a readable version")


def test_version_before_a_lost_write_stays(start_cluster):
    cluster, _, version_id = start_versioned_cluster(start_cluster)
    cluster.apply_fault("kill", "gateway")
    cluster.wait_until_clean()
    lose_write(cluster, LOST_VALUE, "put_object", **TARGET, Body=LOST_VALUE)
    check_expiry_keeps_version(cluster, version_id)


def test_version_before_one_with_a_lost_part_stays(start_cluster):
    cluster, s3, version_id = start_versioned_cluster(start_cluster)
    s3.complete_multipart_upload(**start_upload(s3, "clips", "clip", [b"part"])[1])
    cluster.run("rm", list_part_data(cluster)[0])
    cluster.apply_fault("kill", "gateway")
    check_expiry_keeps_version(cluster, version_id)
