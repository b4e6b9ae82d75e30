"""The sweeper aborts the uploads of a deleted bucket, whichever release's gateway has deleted it."""

import time

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from s3.endpoint import Endpoint, run_gateway, start_upload

pytestmark = requires_release


@pytest.mark.parametrize("deleter", ["new", "old"])
def test_sweeper_deletes_the_parts(select_release, start_cluster, deleter):
    cluster = start_cluster(nodes=3, s3=True)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="clips")
    select_release("new")
    with run_gateway(cluster, "--sweep-interval-s=1", "--reader-grace-period-s=1") as (endpoint, _):
        new = endpoint.create_client()
        wait_until(lambda: cluster.run("head", ".s3/upgrade", check=False).returncode == 0, "the upgrade key")
        upload, _ = start_upload(new, "clips", "clip", [b"part"])
        {"new": new, "old": old}[deleter].delete_bucket(Bucket="clips")
        cluster.run("rm", ".s3/upgrade")
        deadline = time.monotonic() + 10
        while (keys := cluster.run("ls", f".s3/m/{upload['UploadId']}/d").stdout) and time.monotonic() < deadline:
            time.sleep(0.5)
    assert_promise(not keys, keys)
