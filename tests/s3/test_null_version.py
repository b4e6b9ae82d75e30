"""The first write of an object from before versioning moves it to its version `null`."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import wait_until
from promises.faults import apply_faults
from s3.endpoint import MIB, Endpoint, count_routed_records, format_routed_prefix, generate_bytes, get_outcome
from s3.test_versioning import enable_versioning, list_versions, read_object

SIZES = {"thumbnail": 4096, "preview": 300_000, "clip": 3 * MIB}  # Inline, in a pack, and in a file.


def list_blob_files(cluster):
    return {path for path in cluster.directory.glob("node-*/data/blobs/*/*") if path.parent.name != "packs"}


def get_native_version(cluster, prefix):
    return cluster.run_json("--admin", "ls", prefix)["version"]


@pytest.mark.parametrize("size", SIZES.values())
def test_one_entry_writes_the_version_and_replaces_the_object(start_cluster, size):
    """So no crash of a gateway can leave a second copy."""
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="clip", Body=generate_bytes(size))
    enable_versioning(s3, "clips")
    cluster.wait_until_clean()
    blob_files = list_blob_files(cluster)
    marker_id = s3.delete_object(Bucket="clips", Key="clip")["VersionId"]
    s3.delete_object(Bucket="clips", Key="clip", VersionId=marker_id)
    null_index = int(get_native_version(cluster, format_routed_prefix("v")).split(".")[1])
    assert int(marker_id[16:], 16) == null_index + 1
    assert list_blob_files(cluster) == blob_files
    assert read_object(s3, "clips", "clip") == generate_bytes(size)


@pytest.mark.long
def test_moved_objects_survive_on_a_node_that_missed_the_move(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    for key, size in SIZES.items():
        s3.put_object(Bucket="clips", Key=key, Body=generate_bytes(size))
    enable_versioning(s3, "clips")
    wait_until(lambda: len(list_blob_files(cluster)) == 3, "all copies of the clip")
    inodes = {path: path.stat().st_ino for path in list_blob_files(cluster)}
    apply_faults(cluster, "kill", 2)
    for key in SIZES:
        s3.put_object(Bucket="clips", Key=key, Body=b"new")
    apply_faults(cluster, "kill", 0, 1)
    apply_faults(cluster, "restart", 0, 1, 2)
    cluster.wait_until_clean()
    time.sleep(12)  # A released blob is removed after 10 s.
    assert {path: path.stat().st_ino for path in list_blob_files(cluster)} == inodes
    cluster.replace_disk(0)
    cluster.wait_until_clean()
    for key, size in SIZES.items():
        assert read_object(s3, "clips", key, VersionId="null") == generate_bytes(size)
        s3.delete_object(Bucket="clips", Key=key, VersionId="null")
    wait_until(lambda: not list_blob_files(cluster), "the removal of the blobs")


def test_concurrent_writes_of_one_object_all_succeed(s3, bucket):
    s3.put_object(Bucket=bucket, Key="clip", Body=b"original")
    enable_versioning(s3, bucket)
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda _: s3.delete_object(Bucket=bucket, Key="clip"), range(50)))
    assert len(list_versions(s3, bucket)) == 51
    assert read_object(s3, bucket, "clip", VersionId="null") == b"original"


def test_refused_writes_leave_the_record_that_has_the_age(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    name = {"Bucket": "clips", "Key": "clip"}
    s3.create_bucket(Bucket="clips")
    s3.put_object(**name, Body=b"original")
    enable_versioning(s3, "clips")
    version = get_native_version(cluster, ".s3/o/")
    endpoint = Endpoint.from_cluster(cluster)
    assert endpoint.send_signed("PUT", "/clips/clip", {"if-none-match": "*"}, b"other")[0] == 412
    assert endpoint.send_signed("DELETE", "/clips/clip", {"if-match": '"0"'})[0] == 412
    assert get_outcome(s3.put_object, **name, Body=bytes(2 * MIB), ContentMD5="A" * 22 + "==") == "BadDigest"
    assert get_native_version(cluster, ".s3/o/") == version
    assert count_routed_records(cluster, "v") == 0
