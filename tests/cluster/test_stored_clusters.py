"""Clusters that release 0244dab stored, in disk formats 2 and 3, open after a full stop.

To record one, run `python3 -m cluster.test_stored_clusters FORMAT_VERSION` in tests/ with KASKADE_BINARY naming that
release's program.
"""

import contextlib
import sys

import pytest

from cluster.deployment import INITIAL_NODES, NODES, Deployment
from cluster.harness import TIMEOUT_S, wait_until
from cluster.stored_clusters import record_cluster, restore_etcd_contents, restore_files
from s3.endpoint import MIB, hash_directory, run_gateway

FIRST_BALLOT_EPOCH = 1 << 48
OBJECTS = {f"clip-{index}": bytes([index]) * (200_000 if index == 0 else 100 * index) for index in range(30)}
FILLER_OBJECTS = {f"filler-{index}": bytes([index]) * 120_000 for index in range(160)}
LONG_KEY_OBJECTS = {f"long-{index}" + "." * 2000: bytes([index]) * 10 for index in range(160)}
# The parts of each S3 object. "single" is stored by PutObject, and the upload of "unfinished" is left open.
S3_PARTS = {"single": [b"single"], "multipart": [b"a" * 5 * MIB, b"b" * 1000], "unfinished": [b"c" * 200_000]}


@contextlib.contextmanager
def open_s3_client(deployment):
    deployment.create_s3_key()
    with run_gateway(deployment) as (endpoint, _):
        yield endpoint.create_client()


def complete_upload(s3, key, upload_id):
    upload = {"Bucket": "clips", "Key": key, "UploadId": upload_id}
    parts = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]} for part in s3.list_parts(**upload)["Parts"]]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


def store_s3_objects(s3):
    s3.create_bucket(Bucket="clips")
    s3.create_bucket(Bucket="empty")
    s3.put_object(Bucket="clips", Key="single", Body=S3_PARTS["single"][0], Metadata={"name": "single"})
    for key in ("multipart", "unfinished"):
        upload_id = s3.create_multipart_upload(Bucket="clips", Key=key, Metadata={"name": key})["UploadId"]
        for number, data in enumerate(S3_PARTS[key], 1):
            s3.upload_part(Bucket="clips", Key=key, UploadId=upload_id, PartNumber=number, Body=data)
        if key == "multipart":
            complete_upload(s3, key, upload_id)


def verify_s3_objects(s3):
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == ["clips", "empty"]
    (upload,) = s3.list_multipart_uploads(Bucket="clips")["Uploads"]
    complete_upload(s3, "unfinished", upload["UploadId"])
    assert [entry["Key"] for entry in s3.list_objects_v2(Bucket="clips")["Contents"]] == sorted(S3_PARTS)
    for key, parts in S3_PARTS.items():
        response = s3.get_object(Bucket="clips", Key=key)
        assert (response["Metadata"], response["Body"].read()) == ({"name": key}, b"".join(parts))


def convert_stores_to_format_3(deployment):
    """Lowers each capacity until the store is over two thirds full. The long keys then cause compressed checkpoints."""
    for key, data in FILLER_OBJECTS.items():
        deployment.put_object(key, data)
    for node in range(5):
        deployment.stop_processes(f"node-{node}")
        patterns = (f"data-{node}/segments/*", f"data-{node}/blobs/*/*")
        used_bytes = sum(path.stat().st_size for pattern in patterns for path in deployment.directory.glob(pattern))
        deployment.start_node(node, "--capacity-bytes", used_bytes + (4 << 20))
        deployment.wait_until_clean()
    for key, data in LONG_KEY_OBJECTS.items():
        deployment.put_object(key, data)
    for node in range(5):
        assert (deployment.directory / f"data-{node}/identity").read_bytes().startswith(b"KASKADE-STORE\n\x03"), node


def record_format(format_version):
    """Stores a stopped cluster with a drained node."""
    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=8)
        for key, data in OBJECTS.items():
            deployment.put_object(key, data)
        with open_s3_client(deployment) as s3:
            store_s3_objects(s3)
        deployment.run("drain", "node:5")
        deployment.wait_until_clean()
        if format_version == 3:
            convert_stores_to_format_3(deployment)
        deployment.stop_processes(*NODES)
        record_cluster(deployment, f"cluster-format-{format_version}")


@pytest.mark.parametrize("source", ["etcd", "map_backups"])
@pytest.mark.parametrize("format_version", [2, 3])
def test_a_cluster_that_a_release_stored_opens(format_version, source):
    with Deployment() as deployment:
        deployment.create(group_count=8)
        restore_files(deployment, f"cluster-format-{format_version}")
        deployment.start_etcd()
        if source == "etcd":
            for path in deployment.directory.glob("monitor-*.map"):
                path.unlink()
            restore_etcd_contents(deployment)
        deployment.start_servers()
        if source == "map_backups":
            deployment.run("rebuild-map")
        deployment.wait_until_clean()
        expected_objects = OBJECTS | FILLER_OBJECTS | LONG_KEY_OBJECTS if format_version == 3 else OBJECTS
        assert {key: deployment.get_object(key) for key in expected_objects} == expected_objects
        nodes = deployment.run_json("status")["nodes"]
        assert [(node["generation"], node["in"]) for node in nodes] == [(1, node != 5) for node in INITIAL_NODES]
        wait_until(lambda: deployment.run_json("status")["epoch"] >= FIRST_BALLOT_EPOCH, "an epoch with ballots")
        deployment.run("finish-upgrade", "--yes")
        if source == "etcd":
            deployment.run("split", "--all", "--force")
            assert {key: deployment.get_object(key) for key in expected_objects} == expected_objects
        with open_s3_client(deployment) as s3:
            verify_s3_objects(s3)


def test_a_node_refuses_disk_format_1_and_changes_no_file():
    with Deployment() as deployment:
        deployment.create(group_count=8)
        restore_files(deployment, "cluster-format-1")
        old_hashes = hash_directory(deployment.directory / "data-0")
        deployment.start_node(0)
        assert deployment.processes.pop("node-0").wait(TIMEOUT_S) != 0
        assert "has disk format 1; start the node once with a build of commit 0244dab" in deployment.read_log("node-0")
        assert hash_directory(deployment.directory / "data-0") == old_hashes


if __name__ == "__main__":
    record_format(int(sys.argv[1]))
