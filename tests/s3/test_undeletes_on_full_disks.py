"""A delete by version ID needs no space."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.bulk_client import BulkClient
from cluster.full_stores import fill_cluster
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from cluster.mounts import get_data_directory, mount_tmpfs
from s3.endpoint import Endpoint, get_outcome

KEY_COUNT = 600
THREAD_COUNT = 100  # Each refusal takes 4 s.


@pytest.mark.long
@parametrize_trigger(mark_known_issue("the pointer to a promoted version copies its metadata"))
def test_markers_are_deleted_on_full_file_systems(unstarted_cluster, has_trigger):
    """The versions of the control have no user metadata."""
    cluster = unstarted_cluster
    with contextlib.ExitStack() as stack:
        for node in range(3):
            stack.enter_context(mount_tmpfs(get_data_directory(cluster, node), 64))
        cluster.start(nodes=3, groups=2, s3=True)
        s3 = Endpoint.from_cluster(cluster).create_client()
        s3.create_bucket(Bucket="bucket")
        s3.put_bucket_versioning(Bucket="bucket", VersioningConfiguration={"Status": "Enabled"})
        markers = []
        for key in map(str, range(KEY_COUNT)):
            s3.put_object(Bucket="bucket", Key=key, Metadata={"m": os.urandom(1000).hex()} if has_trigger else {})
            markers.append({"Key": key, "VersionId": s3.delete_object(Bucket="bucket", Key=key)["VersionId"]})
        fill_cluster(stack.enter_context(BulkClient(cluster)), 16)
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            outcomes = set(pool.map(lambda marker: get_outcome(s3.delete_object, Bucket="bucket", **marker), markers))
    assert outcomes <= {"OK", "InsufficientStorage"}, outcomes
    assert_promise(outcomes == {"OK"}, outcomes)
