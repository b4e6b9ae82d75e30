"""Only gateways and admins reach the native keys of S3."""

import os
import shutil

import pytest

from cluster.harness import run_kaskade, wait_until
from cluster.releases import requires_release, upgrade_monitors
from cluster.status_codes import PERMISSION_DENIED
from s3.endpoint import Endpoint


def run_client(cluster, *arguments, stdin=b""):
    """Unlike Cluster.run, it never adds --admin."""
    return run_kaskade("-c", cluster.config_path, *arguments, stdin=stdin, check=False)


@pytest.mark.parametrize("size", [10, 3 << 20])
def test_client_key_cannot_use_an_s3_object(s3_cluster, s3, bucket, size):
    body = os.urandom(size)
    s3.put_object(Bucket=bucket, Key="clip", Body=body)
    key = s3_cluster.run_json("ls", f".s3/o/{bucket}/")["key"]
    for arguments in (("get", key, "-"), ("head", key), ("rm", key), ("put", key, "-"), ("ls", ".s3/"), ("ls", key)):
        result = run_client(s3_cluster, *arguments, stdin=bytes(size))
        assert (result.returncode, result.stdout) == (PERMISSION_DENIED, b""), result
        assert b"need the gateway key" in result.stderr
    assert s3.get_object(Bucket=bucket, Key="clip")["Body"].read() == body
    assert s3_cluster.run("get", key, "-").stdout == body


def test_native_listings_omit_s3_keys(s3_cluster, s3, bucket):
    for index in range(50):
        s3.put_object(Bucket=bucket, Key=f"clip-{index}", Body=b"")
    s3.create_multipart_upload(Bucket=bucket, Key="open")
    keys = [".a", ".s3", ".s3-", ".s30", "z"]
    for key in keys:
        s3_cluster.put_object(key, b"native")
    for prefix in ("", ".", ".s", ".s3", os.fsdecode(b"\xff"), os.fsdecode(b"\xff\xffkaskade-routed/")):
        result = run_client(s3_cluster, "ls", prefix)
        assert result.returncode == 0
        assert result.stdout.decode().split() == [key for key in keys if key.startswith(prefix)]


@pytest.mark.parametrize("key", [None, "client"])
def test_gateway_does_not_start_without_the_gateway_key(s3_cluster, tmp_path, key):
    for name in ("kaskade.toml", "client.key", "s3.keys"):
        shutil.copy(s3_cluster.directory / name, tmp_path)
    if key:
        shutil.copy(tmp_path / f"{key}.key", tmp_path / "gateway.key")
    address = f"{s3_cluster.get_host()}:9555"
    result = run_kaskade("-c", tmp_path / "kaskade.toml", "gateway", "--listen", address, check=False)
    assert result.returncode == PERMISSION_DENIED and b"copy one gateway.key" in result.stderr, result


@requires_release
def test_upgrade_takes_s3_keys_from_native_clients(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="clip", Body=b"clip")
    upgrade_monitors(cluster, select_release)
    for target in ("node:0", "node:1", "node:2", "gateway"):
        for action in ("stop", "restart"):
            cluster.apply_fault(action, target)
        cluster.wait_until_clean()
    wait_until(lambda: cluster.run_json("status")["cluster_version"] == 2, "cluster version 2")
    key = run_client(cluster, "ls", ".s3/o/").stdout.decode().strip()
    assert run_client(cluster, "get", key, "-").stdout == b"clip"
    assert cluster.run_json("finish-upgrade", "--yes")["refused_clients"] == []
    wait_until(lambda: run_client(cluster, "get", key, "-").returncode == PERMISSION_DENIED, "the refusal")
    endpoint = Endpoint.from_cluster(cluster)
    wait_until(lambda: endpoint.send_signed("GET", "/clips/clip", {})[0] == 200, "the gateway serves the object")
