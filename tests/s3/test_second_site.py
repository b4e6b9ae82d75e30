"""The copy at a second site of docs/changes.md: `kaskade changes` and examples/mirror_bucket.py."""

import itertools
import json
import random
import re

import pytest

from cluster.harness import wait_until
from s3.endpoint import Endpoint, generate_bytes, start_upload
from s3.mirror_pipeline import BUCKET, MirrorPipeline


def read_bucket(s3, bucket):
    keys = [item["Key"] for item in s3.list_objects_v2(Bucket=bucket).get("Contents", [])]
    return {key: s3.get_object(Bucket=bucket, Key=key)["Body"].read() for key in keys}


@pytest.fixture
def source(start_cluster):
    """One group, which keeps a tombstone for one entry."""
    cluster = start_cluster(nodes=6, groups=1, s3=True)
    cluster.stop()
    cluster.config_path.write_text("tombstone_retention_entries = 1\n" + cluster.config_path.read_text())
    cluster.start(s3=True)
    Endpoint.from_cluster(cluster).create_client().create_bucket(Bucket=BUCKET)
    return cluster


@pytest.fixture
def run_mirror(source, endpoint, bucket, tmp_path):
    """The function returns the kinds of the changes, and the mirror's output."""
    pipeline = MirrorPipeline(source, endpoint, bucket, tmp_path)

    def read_rescan():
        """Any member may serve the pages, and each learns of a purge at its own time."""
        source.put_object("filler", b"")
        lines = pipeline.read_changes()
        return b"rescan" in lines and lines

    def run_once(before_transfers=lambda: None, omits_deletes=False, awaits_purge=False):
        lines = wait_until(read_rescan, "the purge") if awaits_purge else pipeline.read_changes()
        if omits_deletes:
            lines = re.sub(rb'(?m)^.*"change":"delete".*\n', b"", lines)
        before_transfers()
        result = pipeline.handle_changes(lines)
        assert result.returncode == 0, result.stderr
        return [json.loads(line)["change"] for line in lines.splitlines()], result.stdout

    return run_once


def test_changes_have_s3_names_and_a_multipart_object_is_one(s3_cluster, s3, bucket):
    s3_cluster.put_object("native", b"1")
    _, completion = start_upload(s3, bucket, "large", [generate_bytes(5 << 20), b"end"])
    etag = s3.complete_multipart_upload(**completion)["ETag"]
    start_upload(s3, bucket, "unfinished", [b"part"])
    s3.put_object(Bucket=bucket, Key="small", Body=b"1")
    lines = s3_cluster.run("changes", "--json", f"s3://{bucket}/l").stdout.splitlines()
    assert [(change["key"], change["size"], change["etag"]) for change in map(json.loads, lines)] == [
        ("large", (5 << 20) + 3, etag)
    ]
    lines = s3_cluster.run("changes").stdout.decode().splitlines()
    assert {"put native", f"put s3://{bucket}/large", f"put s3://{bucket}/small"} <= set(lines)
    assert [line for line in lines if ".s3/" in line or "unfinished" in line] == []


def test_copy_follows_writes_and_deletes_what_it_missed(source, run_mirror, s3, bucket):
    client = Endpoint.from_cluster(source).create_client()
    for key in "abcd":
        client.put_object(Bucket=BUCKET, Key=key, Body=key.encode(), ContentType="video/mp4")
    run_mirror()
    assert read_bucket(s3, bucket) == read_bucket(client, BUCKET)
    assert s3.head_object(Bucket=bucket, Key="a")["ContentType"] == "video/mp4"

    client.put_object(Bucket=BUCKET, Key="a", Body=b"new")
    client.delete_object(Bucket=BUCKET, Key="b")
    kinds, _ = run_mirror(awaits_purge=True)
    assert "rescan" in kinds
    assert read_bucket(s3, bucket) == {"a": b"new", "c": b"c", "d": b"d"}


def test_copy_deletes_a_key_that_existed_again_when_its_first_delete_arrived(source, run_mirror, s3, bucket):
    client = Endpoint.from_cluster(source).create_client()
    client.put_object(Bucket=BUCKET, Key="key", Body=b"first")
    run_mirror()
    client.delete_object(Bucket=BUCKET, Key="key")
    run_mirror(before_transfers=lambda: client.put_object(Bucket=BUCKET, Key="key", Body=b"second"))
    client.delete_object(Bucket=BUCKET, Key="key")
    # A rescan shows a purged tombstone until the store has dropped it.
    kinds, _ = run_mirror(omits_deletes=True, awaits_purge=True)
    assert "rescan" in kinds and "delete" not in kinds
    assert read_bucket(s3, bucket) == {}


@pytest.mark.long
@pytest.mark.parametrize("seed", [1, 2])
def test_copy_and_delimited_pages_are_right_through_faults(source, run_mirror, s3, bucket, seed):
    source.start(s3=True, index_servers=2)
    for server in range(2):
        source.apply_fault("snapshot", f"index:{server}")
    for action in ("kill", "restart"):  # It reads the new setting.
        source.apply_fault(action, "gateway")
    client, generator = Endpoint.from_cluster(source).create_client(), random.Random(seed)
    objects = {}

    def write_and_list():
        for _ in range(generator.choice([1, 20])):
            key, body = f"{generator.choice('abcdef')}/{generator.choice('12')}", generator.randbytes(8)
            if key in objects and generator.random() < 0.7:
                client.delete_object(Bucket=BUCKET, Key=key)
                del objects[key]
            elif generator.random() < 0.5:
                client.complete_multipart_upload(**start_upload(client, BUCKET, key, [body])[1])
                objects[key] = body
            else:
                client.put_object(Bucket=BUCKET, Key=key, Body=body)
                objects[key] = body
            page = client.list_objects_v2(Bucket=BUCKET, Delimiter="/").get("CommonPrefixes", [])
            assert [entry["Prefix"] for entry in page] == sorted({name[:2] for name in objects})

    for _ in range(12):
        source.wait_until_clean()
        node = f"node:{generator.choice(source.run_json('locate', 'key')['voters'])}"
        server = f"index:{generator.randrange(2)}"
        source.apply_fault(generator.choice(["kill", "pause", "power-loss"]), node)
        source.apply_fault("kill", server)
        write_and_list()
        run_mirror(before_transfers=write_and_list)
        source.apply_fault(generator.choice(["none", "wipe", "rollback"]), server)
        for target in (server, node):
            source.apply_fault("restart", target)
            write_and_list()
    run_mirror()
    assert read_bucket(s3, bucket) == objects


def test_copy_keeps_what_the_source_has_lost(source, run_mirror, s3, bucket):
    client = Endpoint.from_cluster(source).create_client()
    for key in ("replaced", "unchanged"):
        client.put_object(Bucket=BUCKET, Key=key, Body=b"old")
    source.wait_until_clean()
    survivor, *destroyed = (f"node:{node}" for node in source.run_json("locate", "key")["voters"])
    source.apply_fault("stop", survivor)
    for key in ("replaced", "lost"):
        client.put_object(Bucket=BUCKET, Key=key, Body=b"new")
    run_mirror()

    for action, target in itertools.product(("kill", "wipe"), destroyed):
        source.apply_fault(action, target)
    source.apply_fault("restart", survivor)
    wait_until(lambda: source.run("declare-lost", *destroyed, "--yes", check=False).returncode == 0, "declare-lost")
    for target in destroyed:
        source.apply_fault("restart", target)
    client.put_object(Bucket=BUCKET, Key="later", Body=b"new")
    assert read_bucket(client, BUCKET) == {"replaced": b"old", "unchanged": b"old", "later": b"new"}

    kinds, output = run_mirror()
    assert "loss" in kinds
    assert sorted(line.split()[-1] for line in output.splitlines()) == [b'"lost"', b'"replaced"']
    assert read_bucket(s3, bucket) == {"replaced": b"new", "unchanged": b"old", "later": b"new", "lost": b"new"}
