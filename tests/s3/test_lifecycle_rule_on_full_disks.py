"""A full cluster takes new rules and policies, and its rules and deletes give the space back."""

import os

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from s3.endpoint import MIB, Endpoint, format_public_policy, get_outcome, list_part_data, run_gateway
from s3.recovery import enable_versioning, put_parts
from s3.test_lifecycle import list_keys

RULE = {"ID": "rule", "Status": "Enabled", "Filter": {"Prefix": ""}, "Expiration": {"Days": 1}}
# Both are inline: the last chunk of a blob may exceed its credit, and this reserve has only 1 MiB.
SIZES_WITHIN_RESERVE = (60_000, 100)


def fill_bucket(s3, size):
    outcomes = (
        get_outcome(s3.put_object, Bucket="logs", Key=f"{size}-{index}", Body=os.urandom(size))
        for index in range(10_000)
    )
    assert next(outcome for outcome in outcomes if outcome != "OK") == "InsufficientStorage"


def start_small_cluster(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, capacity_bytes=100 * MIB, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="logs")
    return cluster, s3


def wait_for_space(s3):
    wait_until(lambda: get_outcome(s3.put_object, Bucket="logs", Key="new", Body=bytes(6 * MIB)) == "OK", "a put")


@parametrize_trigger(mark_known_issue("the last chunk of a blob takes the whole reserve", is_certain=False))
def test_rule_is_stored_after_blobs_have_filled_small_disks(start_cluster, has_trigger):
    _, s3 = start_small_cluster(start_cluster)
    for size in (MIB, 100) if has_trigger else ():
        fill_bucket(s3, size)
    outcome = get_outcome(
        s3.put_bucket_lifecycle_configuration, Bucket="logs", LifecycleConfiguration={"Rules": [RULE]}
    )
    assert outcome in ("OK", "InsufficientStorage")
    assert_promise(outcome == "OK", outcome)


def test_rules_and_policies_are_stored_in_the_reserve(start_cluster):
    _, s3 = start_small_cluster(start_cluster)
    for size in SIZES_WITHIN_RESERVE:
        fill_bucket(s3, size)
    s3.put_bucket_lifecycle_configuration(Bucket="logs", LifecycleConfiguration={"Rules": [RULE]})
    assert s3.get_bucket_lifecycle_configuration(Bucket="logs")["Rules"] == [RULE]
    policy = format_public_policy("logs", "public/*")
    s3.put_bucket_policy(Bucket="logs", Policy=policy)
    assert s3.get_bucket_policy(Bucket="logs")["Policy"] == policy


@pytest.mark.long
@pytest.mark.parametrize("has_null_versions", [False, True])
def test_new_rule_empties_a_versioned_bucket(start_cluster, has_null_versions):
    cluster, s3 = start_small_cluster(start_cluster)
    for index in range(80 if has_null_versions else 0):
        s3.put_object(Bucket="logs", Key=f"old-{index}", Body=os.urandom(MIB))
    enable_versioning(s3, "logs")
    for size in SIZES_WITHIN_RESERVE:
        fill_bucket(s3, size)
    rule = {**RULE, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
    s3.put_bucket_lifecycle_configuration(Bucket="logs", LifecycleConfiguration={"Rules": [rule]})
    with run_gateway(cluster, "--lifecycle-day-s=1", "--sweep-interval-s=1"):
        wait_until(lambda: not list_keys(s3, "logs"), "the delete markers")
        wait_until(lambda: "Versions" not in s3.list_object_versions(Bucket="logs"), "the expiry of the versions")
    wait_for_space(s3)


def test_deleted_multipart_objects_give_their_space_back_at_once(start_cluster):
    cluster, s3 = start_small_cluster(start_cluster)
    keys = [f"clip-{index}" for index in range(8)]
    for key in keys:
        put_parts(s3, "logs", key, [os.urandom(5 * MIB), os.urandom(MIB)])
    fill_bucket(s3, 6 * MIB)
    for key in keys[1:]:
        s3.delete_object(Bucket="logs", Key=key)
    wait_until(lambda: len(list_part_data(cluster)) == 2, "the collection of the deleted parts")
    wait_for_space(s3)
    assert len(s3.get_object(Bucket="logs", Key=keys[0])["Body"].read()) == 6 * MIB
