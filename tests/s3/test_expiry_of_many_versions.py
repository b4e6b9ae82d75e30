"""The work of noncurrent expiry is linear in the number of a key's versions."""

import time

import pytest

from cluster.harness import wait_until
from s3.endpoint import run_gateway

VERSION_COUNT = 2000
RULE = {"Status": "Enabled", "Filter": {"Prefix": ""}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}


def put_version(s3, key):
    """Returns the log index of the put, with which its version ID ends."""
    return int(s3.put_object(Bucket="state", Key=key, Body=b"payload")["VersionId"][16:], 16)


def count_versions(s3):
    pages = s3.get_paginator("list_object_versions").paginate(Bucket="state")
    return sum(len(page.get("Versions", [])) for page in pages)


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [False, True])
def test_each_expired_version_takes_few_log_entries(start_cluster, has_trigger):
    """The control spreads the versions over many keys."""
    cluster, key_count = start_cluster(nodes=3, groups=1, s3=True), 1 if has_trigger else VERSION_COUNT // 2
    cluster.apply_fault("stop", "gateway")
    with run_gateway(cluster, "--sweep-interval-s=1", "--lifecycle-day-s=3", thread_count=2) as (endpoint, _):
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="state")
        s3.put_bucket_versioning(Bucket="state", VersioningConfiguration={"Status": "Enabled"})
        log_indexes = [put_version(s3, str(index % key_count)) for index in range(VERSION_COUNT)]
        time.sleep(5)
        s3.put_bucket_lifecycle_configuration(Bucket="state", LifecycleConfiguration={"Rules": [RULE]})
        wait_until(lambda: count_versions(s3) == key_count, "the noncurrent versions expire")
        entry_count = put_version(s3, "probe") - log_indexes[-1]
    assert entry_count <= 3 * (VERSION_COUNT - key_count)
