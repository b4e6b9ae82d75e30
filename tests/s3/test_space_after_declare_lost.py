"""The gateways' background jobs free the space of versions and parts after `declare-lost`."""

import time

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from cluster.status_codes import OK
from promises.faults import apply_faults
from s3.endpoint import list_part_data
from s3.recovery import (
    declare_nodes_lost, enable_versioning, list_voters, lose_writes, read_object, replace_gateway, return_disk,
    run_restore
)
from s3.test_lifecycle import make_rule
from s3.test_quarantine_restore import find_key, put_object, upload_with_voters

SWEEP_TIME_S = 20  # Many times the gateway's sweep interval, grace period and lifecycle day, which are 1 s each.
LARGE_BODY = bytes(2000)


def list_version_ids(s3, key):
    return [version["VersionId"] for version in s3.list_object_versions(Bucket="clips", Prefix=key)["Versions"]]


@pytest.mark.long
@parametrize_trigger(mark_known_issue("the expiry of a key's versions ends after 64 that stay"))
def test_restored_version_expires_behind_versions_that_a_size_filter_keeps(start_cluster, has_trigger):
    """The control has 10 newer versions instead of 140."""
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    rule = make_rule("large", {"ObjectSizeGreaterThan": 1000}, NoncurrentVersionExpiration={"NoncurrentDays": 1})
    with replace_gateway(cluster) as s3:
        s3.create_bucket(Bucket="clips")
        enable_versioning(s3, "clips")
        with lose_writes(cluster):
            lost_id = put_object(s3, "film", LARGE_BODY)
        for _ in range(140 if has_trigger else 10):
            put_object(s3, "film", b"small")
        return_disk(cluster, 2)
        s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": [rule]})
        for _ in range(2):
            put_object(s3, "probe", LARGE_BODY)
        wait_until(lambda: len(list_version_ids(s3, "probe")) == 1, "the rule is in force")
        exit_code, versions = run_restore(cluster, "--all")
        assert exit_code == OK and lost_id in [version.get("s3_version_id") for version in versions], versions
        time.sleep(5)  # One action for both the restored version and the next would visit all versions between them.
        put_object(s3, "film", b"small")
        time.sleep(SWEEP_TIME_S)
        assert_promise(lost_id not in list_version_ids(s3, "film"), f"version {lost_id} has not expired")


@pytest.mark.long
@mark_known_issue("only a committed record, or a history that contains the upload, lets a gateway delete a part")
def test_parts_of_an_object_in_a_destroyed_group_are_deleted(start_cluster):
    """All disks of the group are wiped and declared lost, so no quarantine can restore the object."""
    cluster = start_cluster(nodes=6, groups=6, s3=True)
    with replace_gateway(cluster) as s3:
        s3.create_bucket(Bucket="clips")
        lost_nodes = list_voters(cluster, "key")
        key = find_key(cluster, "film", lost_nodes.__eq__)
        s3.complete_multipart_upload(**upload_with_voters(cluster, s3, key, [lost_nodes.__ne__]))
        wait_until(lambda: len(list_part_data(cluster)) == 1, "only the object's part is stored")
        cluster.wait_until_clean()
        declare_nodes_lost(cluster, lost_nodes)
        apply_faults(cluster, "wipe", *lost_nodes)
        apply_faults(cluster, "restart", *lost_nodes)
        wait_until(lambda: read_object(s3, "clips", key) == "NoSuchKey", "the object is lost")
        s3.delete_object(Bucket="clips", Key=key)
        time.sleep(SWEEP_TIME_S)
        part_keys = list_part_data(cluster)
        assert_promise(not part_keys, part_keys)
