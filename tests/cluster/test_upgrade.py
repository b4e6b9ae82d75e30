"""The upgrade from release 0244dab, which writes disk formats 2 and 3.

KASKADE_RELEASED_BINARY names its `kaskade` program. The stored clusters need no such program; to record one, run
`python3 -m cluster.test_upgrade FORMAT_VERSION` in tests/ with KASKADE_BINARY naming the release.
"""

import base64
import contextlib
import json
import os
import signal
import ssl
import sys
import tarfile
import urllib.request
from pathlib import Path

import pytest

from cluster.deployment import INITIAL_NODES, MONITORS, NODES, Deployment
from cluster.harness import TIMEOUT_S, wait_until
from cluster.releases import requires_release
from promises.clients import NativeClient
from promises.history import Outcome
from s3.endpoint import MIB, hash_directory, run_gateway

FIRST_BALLOT_EPOCH = 1 << 48
EPOCH_STRIDE = 1024
OBJECTS = {f"clip-{index}": bytes([index]) * (200_000 if index == 0 else 100 * index) for index in range(30)}
FILLER_OBJECTS = {f"filler-{index}": bytes([index]) * 120_000 for index in range(160)}
LONG_KEY_OBJECTS = {f"long-{index}" + "." * 2000: bytes([index]) * 10 for index in range(160)}
# The parts of each S3 object. "single" is stored by PutObject, and the upload of "unfinished" is left open.
S3_PARTS = {"single": [b"single"], "multipart": [b"a" * 5 * MIB, b"b" * 1000], "unfinished": [b"c" * 200_000]}


def get_archive_path(format_version):
    return Path(__file__).with_name("testdata") / f"cluster-format-{format_version}.tar.xz"


def call_etcd(deployment, method, request):
    context = ssl.create_default_context(cafile=deployment.directory / "ca.pem")
    context.load_cert_chain(deployment.directory / "tls.pem", deployment.directory / "tls.key")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        return json.load(opener.open(f"{deployment.etcd_url}/v3/kv/{method}", json.dumps(request).encode()))
    except OSError:
        return None


def start_cluster_with_objects(deployment, group_count, read_lease_ms=0):
    deployment.create(group_count)
    settings, default_line = deployment.config_path.read_text(), "read_lease_ms = 0.0"
    assert default_line in settings
    deployment.config_path.write_text(settings.replace(default_line, f"read_lease_ms = {read_lease_ms}.0"))
    deployment.start_etcd()
    deployment.start_servers()
    deployment.wait_until_clean()
    for key, data in OBJECTS.items():
        deployment.put_object(key, data)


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


def record_cluster(format_version):
    """Stores the etcd contents, map backups and data directories of a stopped cluster with a drained node."""
    with Deployment() as deployment:
        start_cluster_with_objects(deployment, group_count=8)
        with open_s3_client(deployment) as s3:
            store_s3_objects(s3)
        deployment.run("drain", "node:5")
        deployment.wait_until_clean()
        if format_version == 3:
            convert_stores_to_format_3(deployment)
        deployment.stop_processes(*NODES)
        deployment.stop_processes(*MONITORS)
        start, end = (base64.b64encode(key).decode() for key in (b"/kaskade/", b"/kaskade0"))
        pairs = call_etcd(deployment, "range", {"key": start, "range_end": end})["kvs"]
        (deployment.directory / "etcd.json").write_text(json.dumps({pair["key"]: pair["value"] for pair in pairs}))
        (deployment.directory / "id.toml").write_text(find_id_line(deployment))
        with tarfile.open(get_archive_path(format_version), "w:xz") as archive:
            for pattern in ("etcd.json", "id.toml", "monitor-*.map", "data-*"):
                for path in sorted(deployment.directory.glob(pattern)):
                    archive.add(path, path.name, filter=lambda entry: None if "/reserve" in entry.name else entry)


def find_id_line(deployment):
    return next(line for line in deployment.config_path.read_text().splitlines() if line.startswith("cluster_id"))


def restore_cluster(deployment, format_version):
    deployment.create(group_count=8)
    with tarfile.open(get_archive_path(format_version)) as archive:
        archive.extractall(deployment.directory)
    id_line = (deployment.directory / "id.toml").read_text()
    deployment.config_path.write_text(deployment.config_path.read_text().replace(find_id_line(deployment), id_line))


@pytest.mark.parametrize("source", ["etcd", "map_backups"])
@pytest.mark.parametrize("format_version", [2, 3])
def test_a_cluster_that_a_release_stored_opens(format_version, source):
    with Deployment() as deployment:
        restore_cluster(deployment, format_version)
        deployment.start_etcd()
        if source == "etcd":
            for path in deployment.directory.glob("monitor-*.map"):
                path.unlink()
            for key, value in json.loads((deployment.directory / "etcd.json").read_text()).items():
                wait_until(lambda: call_etcd(deployment, "put", {"key": key, "value": value}), "etcd stores the key")
        deployment.start_servers()
        if source == "map_backups":
            deployment.run("rebuild-map")
        deployment.wait_until_clean()
        expected_objects = OBJECTS | FILLER_OBJECTS | LONG_KEY_OBJECTS if format_version == 3 else OBJECTS
        assert {key: deployment.get_object(key) for key in expected_objects} == expected_objects
        nodes = deployment.run_json("status")["nodes"]
        assert [(node["generation"], node["in"]) for node in nodes] == [(1, node != 5) for node in INITIAL_NODES]
        with open_s3_client(deployment) as s3:
            verify_s3_objects(s3)
        wait_until_takeovers_are_enabled(deployment)


def test_a_node_refuses_disk_format_1_and_changes_no_file():
    with Deployment() as deployment:
        restore_cluster(deployment, format_version=1)
        old_hashes = hash_directory(deployment.directory / "data-0")
        deployment.start_node(0)
        assert deployment.processes.pop("node-0").wait(TIMEOUT_S) != 0
        assert "has disk format 1; start the node once with a build of commit 0244dab" in deployment.read_log("node-0")
        assert hash_directory(deployment.directory / "data-0") == old_hashes


def wait_until_takeovers_are_enabled(deployment):
    wait_until(lambda: deployment.run_json("status")["epoch"] >= FIRST_BALLOT_EPOCH, "an epoch with ballots")


def replace_paused_primary_without_monitors(deployment):
    with contextlib.closing(NativeClient(deployment.config_path, timeout_ms=30_000)) as client:
        assert client.put("takeover", "first:100", None).outcome is Outcome.OK
        primary = deployment.processes[f"node-{deployment.run_json('locate', 'takeover')['primary']}"]
        deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
        primary.send_signal(signal.SIGSTOP)
        os.waitpid(primary.pid, os.WUNTRACED)
        reply = client.put("takeover", "second:100", None)
        assert reply.outcome is Outcome.OK and reply.version[0] % EPOCH_STRIDE != 0, reply
        primary.send_signal(signal.SIGCONT)
        assert client.get("takeover").value == "second:100"
    deployment.start_monitors()
    deployment.wait_until_clean()


@requires_release
@pytest.mark.parametrize("read_lease_ms", [0, 200])
def test_rolling_upgrade_under_load_from_old_and_new_clients(select_release, read_lease_ms):
    with Deployment() as deployment:
        start_cluster_with_objects(deployment, group_count=24, read_lease_ms=read_lease_ms)
        with deployment.run_verified_load(*["--read-policy=primary"] if read_lease_ms else []):
            select_release("new")
            with deployment.run_verified_load(seed=2):
                for index in range(3):
                    deployment.stop_processes(f"monitor-{index}")
                    deployment.start_monitor(index)
                    deployment.wait_until_monitors_are_up()
                    deployment.run("maintenance", "off" if index == 1 else "on")
                for rack in range(3):
                    assert deployment.run_json("status")["epoch"] < FIRST_BALLOT_EPOCH
                    wait_until(lambda: not deployment.run("ok-to-stop", f"rack:r{rack}", check=False).returncode, "ok")
                    deployment.stop_processes(f"node-{rack}", f"node-{rack + 3}")
                    deployment.start_node(rack)
                    deployment.start_node(rack + 3)
                    deployment.wait_until_clean()
                    # Moves groups between nodes of the two releases, in both directions.
                    for command in ("drain", "add") if rack == 0 else ():
                        deployment.run(command, "node:0")
                        deployment.wait_until_clean()
                deployment.run("maintenance", "off")
                wait_until_takeovers_are_enabled(deployment)
                deployment.wait_until_clean()
                replace_paused_primary_without_monitors(deployment)
        for release in ("old", "new"):
            select_release(release)
            assert {key: deployment.get_object(key) for key in OBJECTS} == OBJECTS
            deployment.put_object("latest", release.encode())
            assert deployment.get_object("latest") == release.encode()
        assert {node["generation"] for node in deployment.run_json("status")["nodes"]} == {1}


if __name__ == "__main__":
    record_cluster(int(sys.argv[1]))
