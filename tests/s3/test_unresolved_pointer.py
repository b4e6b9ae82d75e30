"""Rule S: the unresolved record of a key that has versions is not its version `null`."""

import pytest

from cluster.harness import wait_until
from promises.stores import CAPACITY_BYTES
from promises.test_salvage_proofs import lose_all_after, write_later_keys
from promises.test_salvaged_journal_gap import HOLDER
from s3.endpoint import Endpoint, get_outcome, run_gateway
from s3.test_lifecycle import list_keys

pytestmark = pytest.mark.long

KEY = {"Bucket": "clips", "Key": "key"}


@pytest.fixture
def salvaged_cluster(start_cluster):
    """Returns the cluster and an S3 client. The pointer of KEY is unresolved, and two older versions are proven."""
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, s3=True, capacity_bytes=CAPACITY_BYTES)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_object(**KEY, Body=b"first")
    s3.put_bucket_versioning(Bucket="clips", VersioningConfiguration={"Status": "Enabled"})
    for body in (b"second", b"the newest value"):
        s3.put_object(**KEY, Body=body)
    write_later_keys(cluster)
    lose_all_after(cluster, b"the newest value")
    assert get_outcome(s3.get_object, **KEY) == "InternalError"
    return cluster, s3


def test_delete_of_the_null_version_leaves_the_key_unresolved(salvaged_cluster):
    _, s3 = salvaged_cluster
    assert s3.get_object(**KEY, VersionId="null")["Body"].read() == b"first"
    for _ in range(2):
        s3.delete_object(**KEY, VersionId="null")
        assert get_outcome(s3.get_object, **KEY) == "InternalError"
        assert get_outcome(s3.get_object, **KEY, VersionId="null") != "OK"
        assert "null" not in [version["VersionId"] for version in s3.list_object_versions(Bucket="clips")["Versions"]]
    for _ in range(2):  # The record can be deleted once the key has no version.
        for version in s3.list_object_versions(Bucket="clips").get("Versions", []):
            s3.delete_object(**KEY, VersionId=version["VersionId"])
    assert "Versions" not in s3.list_object_versions(Bucket="clips")


def test_expiry_keeps_the_null_version(salvaged_cluster):
    cluster, s3 = salvaged_cluster
    s3.put_object(Bucket="clips", Key="later", Body=b"value")
    rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}
    s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": [rule]})
    with run_gateway(cluster, "--lifecycle-day-s=1", "--sweep-interval-s=1"):
        wait_until(lambda: "later" not in list_keys(s3, "clips"), "the expiry of a newer object")
    assert s3.get_object(**KEY, VersionId="null")["Body"].read() == b"first"
