"""Local clusters that the releases 0.2.0 and 0.3.0 stored open whole after a full stop.

To record one, run `python3 -m cluster.test_stored_releases NAME` in tests/, with KASKADE_BINARY naming the program of
0.2.0 for the name release-020, or that of 0.3.0 for release-030.
"""

import shutil
import sys

import pytest

from cluster.harness import Cluster, wait_until
from cluster.index_servers import read_metric, wait_until_current
from cluster.stored_testbeds import archive_testbed, restore_testbed
from cluster.test_quarantine import wait_for_versions
from cluster.test_stored_clusters import OBJECTS, store_s3_objects, verify_s3_objects
from cluster.test_stored_testbeds import run_gateway_of_started_cluster
from cluster.test_upgrade import get_cluster_version
from promises.faults import apply_faults, assert_no_damage_reports, override_witness_quorum
from s3.endpoint import Endpoint

GROUP_COUNT = 4
VERSION_BODIES = [b"first", b"second" * 50_000, b"third"]
FORKED_VALUE = b"only node 2 had this"


def quarantine_a_put(cluster):
    cluster.apply_fault("kill", "node:0")
    cluster.put_object("forked", FORKED_VALUE)
    apply_faults(cluster, "kill", 1, 2)
    cluster.apply_fault("wipe", "node:1")
    apply_faults(cluster, "restart", 0, 1)
    override_witness_quorum(cluster)
    cluster.wait_for_node(2, up=False)
    cluster.wait_for_node(1, up=True)
    cluster.run("declare-lost", "node:2", "--yes")
    cluster.apply_fault("restart", "node:2")
    cluster.wait_for_node(2, up=True)
    cluster.run("add", "node:2")
    wait_for_versions(cluster, ["forked"])
    cluster.wait_until_clean()


def store_versions(s3):
    s3.create_bucket(Bucket="versions")
    s3.put_object(Bucket="versions", Key="playlist", Body=VERSION_BODIES[0])  # The version `null`.
    s3.put_bucket_versioning(Bucket="versions", VersioningConfiguration={"Status": "Enabled"})
    for body in VERSION_BODIES[1:]:
        s3.put_object(Bucket="versions", Key="playlist", Body=body)
    s3.delete_object(Bucket="versions", Key="playlist")


def verify_and_delete_versions(s3):
    assert s3.get_bucket_versioning(Bucket="versions")["Status"] == "Enabled"
    listing, target = s3.list_object_versions(Bucket="versions"), {"Bucket": "versions", "Key": "playlist"}
    version_ids = [version["VersionId"] for version in reversed(listing["Versions"])]
    bodies = [s3.get_object(**target, VersionId=version_id)["Body"].read() for version_id in version_ids]
    assert bodies == VERSION_BODIES
    (marker,) = listing["DeleteMarkers"]
    s3.delete_object(**target, VersionId=marker["VersionId"])
    assert s3.get_object(**target)["Body"].read() == VERSION_BODIES[-1]
    for version_id in version_ids:
        s3.delete_object(**target, VersionId=version_id)
    s3.delete_bucket(Bucket="versions")


def read_changes(cluster):
    return sorted(cluster.run("changes", "log/", "--cursor", cluster.directory / "cursor").stdout.splitlines())


def record_release(name):
    is_release_030 = name == "release-030"
    with Cluster() as cluster:
        cluster.start(nodes=3, groups=GROUP_COUNT, s3=True, **({"index_servers": 1} if is_release_030 else {}))
        if is_release_030:
            quarantine_a_put(cluster)
        for key, data in {**OBJECTS, "clip-deleted": b""}.items():
            cluster.put_object(key, data)
        cluster.run("rm", "clip-deleted")
        s3 = Endpoint.from_cluster(cluster).create_client()
        store_s3_objects(s3)
        if is_release_030:
            store_versions(s3)
            cluster.run("split", "--all", "--force")
            for key in ("log/kept", "log/deleted"):
                cluster.put_object(key, b"")
            assert read_changes(cluster) == [b"put log/deleted", b"put log/kept"]
            cluster.run("rm", "log/deleted")
            wait_until_current(cluster)
        cluster.wait_until_clean()
        cluster.stop()
        archive_testbed(cluster, name)


def verify_native_objects(cluster):
    wait_until(lambda: get_cluster_version(cluster) == 4, "cluster version 4")
    assert cluster.run("ls", "clip-").stdout.decode().split() == sorted(OBJECTS)
    for node in range(3):
        cluster.wait_until_clean()
        apply_faults(cluster, "stop", node)
        assert {key: cluster.get_object(key) for key in OBJECTS} == OBJECTS
        apply_faults(cluster, "restart", node)
    cluster.wait_until_clean()
    assert_no_damage_reports(cluster)


def test_cluster_of_release_020_opens(unstarted_cluster):
    cluster = unstarted_cluster
    with restore_testbed(cluster, "release-020"), run_gateway_of_started_cluster(cluster) as s3:
        verify_native_objects(cluster)
        verify_s3_objects(s3)
        assert {node["generation"] for node in cluster.get_nodes().values()} == {1}


@pytest.mark.parametrize("map_source", ["etcd", "witnesses"])
def test_cluster_of_release_030_opens(unstarted_cluster, map_source):
    cluster = unstarted_cluster
    with restore_testbed(cluster, "release-030"):
        if map_source == "witnesses":
            for path in cluster.directory.glob("etcd-*/data"):
                shutil.rmtree(path)
            for path in cluster.directory.glob("monitor-*/map-backup"):
                path.unlink()
        cluster.start()
        wait_until_current(cluster)
        verify_native_objects(cluster)
        assert read_metric(cluster, 0, "pages_total") > 0
        assert cluster.run_json("status")["group_count"] == 2 * GROUP_COUNT
        assert [node["generation"] for node in cluster.get_nodes().values()] == [1, 2, 2]
        cluster.put_object("log/new", b"")
        assert read_changes(cluster) == [b"delete log/deleted", b"put log/new"]
        s3 = Endpoint.from_cluster(cluster).create_client()
        verify_and_delete_versions(s3)
        verify_s3_objects(s3)
        # Release 0.3.0 kept no trace of the delete of an absent key, so only the operator can rule one out.
        assert cluster.run("quarantine", "restore", "forked", check=False).stdout.startswith(b"conflict")
        cluster.run("quarantine", "restore", "forked", "--create")
        assert cluster.get_object("forked") == FORKED_VALUE


if __name__ == "__main__":
    record_release(sys.argv[1])
