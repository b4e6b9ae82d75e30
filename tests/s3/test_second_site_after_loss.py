"""The second site is the last copy after a loss, and one object never stops the others."""

import contextlib
import json
import re
import sqlite3

import pytest

from cluster.harness import wait_until
from promises.faults import apply_faults
from s3.endpoint import Endpoint, get_outcome, start_upload
from s3.mirror_pipeline import BUCKET, MirrorPipeline, parse_reported_keys
from s3.test_browsers import send_unsigned
from s3.test_second_site import read_bucket

KEYS = [f"clip-{index:03}" for index in range(200)]
# Runs the script in its first argument, and exits with 9 after its first DeleteObject.
EXIT_AFTER_DELETE = """
import os, runpy, sys
from botocore.handlers import BUILTIN_HANDLERS
BUILTIN_HANDLERS.append(("after-call.s3.DeleteObject", lambda **_: os._exit(9)))
runpy.run_path(sys.argv.pop(1), run_name="__main__")
"""


@pytest.fixture
def start_source(start_cluster, endpoint, bucket, tmp_path):
    def start(**options):
        source = start_cluster(**{"groups": 1, "s3": True, **options})
        client = Endpoint.from_cluster(source).create_client()
        client.create_bucket(Bucket=BUCKET)
        return source, client, MirrorPipeline(source, endpoint, bucket, tmp_path)

    return start


def put_objects(client, keys, body):
    for key in keys:
        client.put_object(Bucket=BUCKET, Key=key, Body=body)


def destroy_nodes(source, nodes):
    for action in ("kill", "wipe"):
        apply_faults(source, action, *nodes)
    targets = [f"node:{node}" for node in nodes]
    wait_until(lambda: source.run("declare-lost", *targets, "--yes", check=False).returncode == 0, "declare-lost")
    apply_faults(source, "restart", *nodes)


@contextlib.contextmanager
def lose_writes(source):
    """The only group loses the writes within the context."""
    source.wait_until_clean()
    survivor, *others = source.run_json("locate", "key")["voters"]
    apply_faults(source, "stop", survivor)
    yield
    apply_faults(source, "kill", *others)
    apply_faults(source, "restart", survivor)
    destroy_nodes(source, others)


def interrupt_copy(pipeline, s3, bucket, tmp_path):
    with pipeline.run_until_killed(tmp_path / "output"):
        wait_until(lambda: s3.list_objects_v2(Bucket=bucket)["KeyCount"] >= 10, "10 objects are copied")


def test_interrupted_copy_keeps_what_the_source_then_loses(start_source, s3, bucket, tmp_path):
    source, client, pipeline = start_source()
    put_objects(client, KEYS, b"old")
    with lose_writes(source):
        put_objects(client, KEYS, b"new")
        interrupt_copy(pipeline, s3, bucket, tmp_path)
    copied_keys = set(read_bucket(s3, bucket))
    kept_keys = pipeline.run_once()
    objects = read_bucket(s3, bucket)
    assert copied_keys <= kept_keys
    assert objects == {key: b"new" if key in kept_keys else b"old" for key in KEYS}


def test_interrupted_copy_deletes_what_a_rescan_omits(start_source, s3, bucket, tmp_path):
    _, client, pipeline = start_source()
    put_objects(client, KEYS, b"value")
    interrupt_copy(pipeline, s3, bucket, tmp_path)
    for key in KEYS:
        client.delete_object(Bucket=BUCKET, Key=key)
    lines = [json.dumps({"change": kind, "first_hash": 0, "last_hash": 2**32 - 1}) for kind in ("rescan", "rescan-end")]
    assert pipeline.handle_changes("\n".join([*lines, ""]).encode()).returncode == 0
    assert read_bucket(s3, bucket) == {}


@pytest.mark.long
def test_object_is_copied_again_if_the_source_loses_its_interrupted_delete(start_source, s3, bucket, monkeypatch):
    source, client, pipeline = start_source()
    put_objects(client, ["key"], b"value")
    pipeline.run_once()
    with lose_writes(source), monkeypatch.context() as patch:
        client.delete_object(Bucket=BUCKET, Key="key")
        patch.setattr(pipeline, "command", [pipeline.command[0], "-c", EXIT_AFTER_DELETE, *pipeline.command[1:]])
        assert pipeline.handle_changes(pipeline.read_changes()).returncode == 9
    assert read_bucket(s3, bucket) == {}
    assert pipeline.run_once() == set()
    assert read_bucket(s3, bucket) == {"key": b"value"}


@pytest.mark.parametrize("loses_bucket", [False, True])
def test_earlier_bucket_of_the_same_name_changes_no_last_copy(start_source, s3, bucket, tmp_path, loses_bucket):
    source, client, pipeline = start_source()
    put_objects(client, ["key"], b"first")
    pipeline.run_once()
    with contextlib.ExitStack() as stack:
        if loses_bucket:
            stack.enter_context(lose_writes(source))
        client.delete_object(Bucket=BUCKET, Key="key")
        client.delete_bucket(Bucket=BUCKET)
        client.create_bucket(Bucket=BUCKET)
        if not loses_bucket:
            pipeline.run_once()
            stack.enter_context(lose_writes(source))
        put_objects(client, ["key"], b"second")
        pipeline.run_once()
    assert parse_reported_keys(pipeline.handle_changes(pipeline.read_changes()).stdout) == {"key"}
    assert read_bucket(s3, bucket) == {"key": b"second"}
    (tmp_path / "cursor").unlink()
    scan = [json.dumps({"change": kind, "first_hash": 0, "last_hash": 2**32 - 1}) for kind in ("rescan", "rescan-end")]
    pipeline.handle_changes(f"{scan[0]}\n".encode() + pipeline.read_changes() + f"{scan[1]}\n".encode())
    assert read_bucket(s3, bucket) == {"key": b"second"}


def test_lagging_copy_deletes_a_key_of_a_recreated_bucket(start_source, s3, bucket):
    _, client, pipeline = start_source()
    put_objects(client, ["key"], b"first")
    pipeline.run_once()
    client.delete_object(Bucket=BUCKET, Key="key")
    late_changes = pipeline.read_changes()
    client.delete_bucket(Bucket=BUCKET)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, ["key"], b"second")
    assert pipeline.handle_changes(late_changes).returncode == 0
    client.delete_object(Bucket=BUCKET, Key="key")
    pipeline.run_once()
    assert read_bucket(s3, bucket) == {}


@pytest.mark.parametrize("is_versioned", [False, True])
def test_copy_follows_writes_with_lower_versions_after_a_loss(start_source, s3, bucket, is_versioned):
    """The terms of the lost writes are raised, as if a restore of the site had abandoned them."""
    source, client, pipeline = start_source()
    if is_versioned:
        client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    put_objects(client, "abcd", b"old")
    with lose_writes(source):
        put_objects(client, "abcd", b"lost")
        assert pipeline.handle_changes(re.sub(rb'"version":"', rb'\g<0>9', pipeline.read_changes())).returncode == 0
    put_objects(client, "a", b"before the scan")
    assert pipeline.run_once() == set("abcd" if is_versioned else "bcd")
    put_objects(client, "b", b"after the scan")
    client.delete_object(Bucket=BUCKET, Key="c")
    assert pipeline.run_once() == set()
    expected = {"a": b"lost" if is_versioned else b"before the scan", "b": b"after the scan", "d": b"lost"}
    assert read_bucket(s3, bucket) == expected


@pytest.mark.parametrize("was_copied", [False, True])
def test_objects_with_lost_parts_are_named_and_stop_no_other(start_source, s3, bucket, was_copied):
    source, client, pipeline = start_source(nodes=9, groups=8)
    put_objects(client, [f"empty-{index}" for index in range(20)], b"")
    for key in KEYS[:60]:
        client.complete_multipart_upload(**start_upload(client, BUCKET, key, [b"value"])[1])
    pipeline.handle_changes(pipeline.read_changes() if was_copied else b"")
    source.wait_until_clean()
    destroy_nodes(source, source.run_json("locate", "key")["voters"])
    put_objects(client, KEYS[60:], b"value")
    damaged_keys = {key for key in KEYS[:60]
                    if get_outcome(client.get_object, Bucket=BUCKET, Key=key) == "InternalError"}
    assert damaged_keys
    result = pipeline.handle_changes(pipeline.read_changes())
    assert damaged_keys <= parse_reported_keys(result.stdout if was_copied else result.stderr)
    assert result.returncode == (0 if was_copied else 1), result.stderr
    assert set(KEYS[60:]) <= set(read_bucket(s3, bucket))


@pytest.mark.parametrize("resolution", ["return", "delete", "rescan"])
def test_survivor_that_the_source_denies_is_named_and_retried(start_source, s3, bucket, resolution):
    def format_scan(kind, lines):
        first, last = (json.dumps({"change": name, "first_hash": 0, "last_hash": 2**32 - 1}).encode() + b"\n"
                       for name in (kind, "rescan-end"))
        return first + lines + last

    _, client, pipeline = start_source()
    put_objects(client, ["key"], b"survivor")
    lines = format_scan("loss", pipeline.read_changes())
    client.delete_object(Bucket=BUCKET, Key="key")
    result = pipeline.handle_changes(lines)
    assert (result.returncode, parse_reported_keys(result.stderr)) == (1, {"key"})
    if resolution == "return":
        put_objects(client, ["key"], b"survivor")
    later_lines = {"return": b"", "delete": pipeline.read_changes(), "rescan": format_scan("rescan", b"")}
    result = pipeline.handle_changes(later_lines[resolution])
    assert (result.returncode, result.stderr) == (0, b"")
    assert read_bucket(s3, bucket) == ({"key": b"survivor"} if resolution == "return" else {})


def test_end_of_another_scan_keeps_the_put_that_follows_a_deferred_delete(start_source, s3, bucket):
    _, client, pipeline = start_source()
    put_objects(client, ["key"], b"first")
    pipeline.run_once()
    client.delete_object(Bucket=BUCKET, Key="key")
    delete_lines = pipeline.read_changes()
    put_objects(client, ["key"], b"second")
    assert pipeline.handle_changes(delete_lines).returncode == 0
    scan = [json.dumps({"change": kind, "first_hash": 0, "last_hash": 0}) + "\n" for kind in ("rescan", "rescan-end")]
    assert pipeline.handle_changes(pipeline.read_changes() + "".join(scan).encode()).returncode == 0
    assert read_bucket(s3, bucket) == {"key": b"second"}


def test_failed_object_is_retried_after_its_cursor_is_saved(start_source, s3, bucket):
    _, client, pipeline = start_source()
    put_objects(client, ["key"], b"value")
    s3.delete_bucket(Bucket=bucket)
    result = pipeline.handle_changes(pipeline.read_changes())
    assert (result.returncode, parse_reported_keys(result.stderr)) == (1, {"key"})
    s3.create_bucket(Bucket=bucket)
    assert b'"put"' not in pipeline.read_changes()
    pipeline.run_once()
    assert read_bucket(s3, bucket) == {"key": b"value"}


@pytest.mark.parametrize("size", [5, 9 << 20])
def test_headers_arrive_byte_for_byte(start_source, endpoint, s3, bucket, size):
    source, client, pipeline = start_source()
    fields = {"Content-Disposition": 'inline; filename="à  é…"'.encode(), "Expires": b"never",
              "Content-Encoding": b"gzip", "x-amz-meta-utf8": "Café\u00a0à".encode(),
              "x-amz-meta-latin1": b"Caf\xe9", "x-amz-meta-empty": b""}
    form = client.generate_presigned_post(BUCKET, "key", None, [["starts-with", f"${name}", ""] for name in fields])
    parts = {name: value.encode() for name, value in form["fields"].items()} | fields | {"file": bytes(size)}
    body = b"".join(b'--b\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s\r\n' % (name.encode(), value)
                    for name, value in parts.items()) + b"--b--\r\n"
    headers = {"Content-Type": "multipart/form-data; boundary=b"}
    assert send_unsigned(Endpoint.from_cluster(source), "POST", f"/{BUCKET}", headers, body)[0] == 204
    pipeline.run_once()
    path = f"/{bucket}/key"
    _, copied, data = send_unsigned(endpoint, "GET", path, endpoint.sign_request("GET", path, {})[0])
    assert data == bytes(size) and {name: copied[name].encode("latin-1") for name in fields} == fields
    assert sum(name.lower().startswith("x-amz-meta-") for name in copied) == 3


def test_table_of_release_0_3_is_continued(start_source, s3, bucket, tmp_path):
    _, client, pipeline = start_source()
    put_objects(client, ["key"], b"value")
    s3.put_object(Bucket=bucket, Key="key", Body=b"value")
    change = next(line for line in map(json.loads, pipeline.read_changes().splitlines()) if line["change"] == "put")
    with contextlib.closing(sqlite3.connect(tmp_path / "objects.sqlite")) as database, database:
        database.executescript("CREATE TABLE objects (bucket, bucket_id, key, hash, version, state,"
                               " PRIMARY KEY (bucket_id, key)); CREATE INDEX by_hash ON objects (hash);")
        database.execute("INSERT INTO objects VALUES (:bucket, :bucket_id, :key, :hash, :version, 0)", change)
    client.delete_object(Bucket=BUCKET, Key="key")
    pipeline.run_once()
    assert read_bucket(s3, bucket) == {}
