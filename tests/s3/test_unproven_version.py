"""Rule S: a version that a salvage cannot prove is unreadable, and not absent, until it is restored."""

import pytest

from promises.test_salvage_proofs import lose_all_after, start_without_takeovers, write_later_keys
from s3.endpoint import Endpoint, get_outcome
from s3.recovery import enable_versioning

KEY = {"Bucket": "clips", "Key": "key"}
BODIES = [b"the proven value", b"the newest value"]


@pytest.mark.parametrize("resolution", ["restore", "put"])
def test_get_by_id_of_an_unproven_version_fails(start_cluster, resolution):
    cluster = start_without_takeovers(start_cluster, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    enable_versioning(s3, "clips")
    version_ids = [s3.put_object(**KEY, Body=body)["VersionId"] for body in BODIES]
    write_later_keys(cluster)
    lose_all_after(cluster, BODIES[1])
    assert s3.get_object(**KEY, VersionId=version_ids[0])["Body"].read() == BODIES[0]
    assert get_outcome(s3.get_object, **KEY, VersionId=version_ids[1]) == "InternalError"

    if resolution == "put":
        version_ids.append(s3.put_object(**KEY, Body=b"later")["VersionId"])
        assert get_outcome(s3.get_object, **KEY, VersionId=version_ids[1]) == "InternalError"
    cluster.run("quarantine", "restore", "s3://clips/key")
    assert s3.get_object(**KEY, VersionId=version_ids[1])["Body"].read() == BODIES[1]
    assert s3.get_object(**KEY)["VersionId"] == version_ids[-1]
    versions = s3.list_object_versions(Bucket="clips")["Versions"]
    assert [version["VersionId"] for version in versions] == version_ids[::-1]
