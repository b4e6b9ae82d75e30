"""P1, P2, rule S: a salvage serves each put whose commit its store knew, and no older value in place of another."""

import os
import shutil

import pytest

from cluster.harness import wait_until
from cluster.releases import requires_release, upgrade_monitors
from cluster.status_codes import CORRUPTED, NOT_FOUND
from promises.faults import apply_faults
from promises.stores import CAPACITY_BYTES, collect_segments, list_segments
from promises.test_salvaged_duplicate_indexes import move_primary
from promises.test_salvaged_journal_gap import BATCH_MAGIC, HOLDER, OTHERS, declare_others_lost, zero_range
from promises.test_salvaged_old_survivors import COMMITTED_SURVIVOR, lose_index_and_other_copies
from promises.test_truncated_entries_limits import read_survivors
from s3.endpoint import Endpoint, get_outcome


def start_without_takeovers(start_cluster, **options):
    """HOLDER is the primary. After a takeover, it could get an entry and its commit in one journal batch."""
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES, **options)
    cluster.stop()
    cluster.config_path.write_text("takeover = false\n" + cluster.config_path.read_text())
    cluster.start(**options)
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    return cluster


def lose_all_after(cluster, marker):
    """HOLDER loses its index, and the batches after the one with `marker`. The other copies are destroyed."""
    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    (path,) = list_segments(cluster, HOLDER)
    content = path.read_bytes()
    zero_range(path, content.index(BATCH_MAGIC, content.rindex(marker)), len(content))
    shutil.rmtree(cluster.directory / f"node-{HOLDER}/data/index", ignore_errors=True)
    declare_others_lost(cluster)
    cluster.wait_until_clean()


def restart_node(cluster, node):
    for action in ("stop", "restart"):
        apply_faults(cluster, action, node)
    cluster.wait_until_clean()


def write_later_keys(cluster):
    for _ in range(3):
        cluster.put_object("later", b"value")
    cluster.wait_until_clean()


@pytest.mark.parametrize("resolution", ["newest", "proven", "rm"])
def test_key_with_an_unproven_version_is_unreadable_until_it_is_resolved(start_cluster, resolution):
    cluster = start_without_takeovers(start_cluster)
    for key, value in [("other", b"value"), ("key", b"proven"), ("key", b"newest")]:
        cluster.put_object(key, value)
    write_later_keys(cluster)
    lose_all_after(cluster, b"newest")
    assert cluster.get_object("other") == b"value"
    for command in (["get", "key", "-"], ["head", "key"], ["ls"]):
        result = cluster.run(*command, check=False)
        assert result.returncode == CORRUPTED and b"kaskade quarantine list" in result.stderr, result

    proven, newest = cluster.run_json("quarantine", "list", "key")["versions"]
    if resolution == "rm":
        cluster.run("rm", "key")
        assert cluster.run("head", "key", check=False).returncode == NOT_FOUND
    else:
        version = newest if resolution == "newest" else proven
        cluster.run("quarantine", "restore", "key", "--version", version["version"])
        assert cluster.get_object("key") == resolution.encode()
    cluster.run("ls")


@pytest.mark.parametrize("is_versioned", [False, True])
def test_s3_object_with_an_unproven_version_is_unreadable_until_it_is_restored(start_cluster, is_versioned):
    cluster = start_without_takeovers(start_cluster, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="key", Body=b"proven")
    if is_versioned:
        s3.put_bucket_versioning(Bucket="clips", VersioningConfiguration={"Status": "Enabled"})
    s3.put_object(Bucket="clips", Key="key", Body=b"the newest value")
    write_later_keys(cluster)
    lose_all_after(cluster, b"the newest value")
    assert get_outcome(s3.get_object, Bucket="clips", Key="key") == "InternalError"
    cluster.run("quarantine", "restore", "s3://clips/key")
    assert s3.get_object(Bucket="clips", Key="key")["Body"].read() == b"the newest value"
    assert not is_versioned or s3.get_object(Bucket="clips", Key="key", VersionId="null")["Body"].read() == b"proven"


def test_proof_of_a_term_outlives_the_segment_that_held_it(start_cluster):
    """The last put of a term fills its segment, so the operation that applies it is in the next one."""
    cluster = start_cluster(nodes=3, groups=1, primary=OTHERS[0], capacity_bytes=CAPACITY_BYTES)
    values = {}
    while len(list_segments(cluster, HOLDER)) < 2:  # The operation that applies a put starts the second one.
        key = f"key-{len(values)}"
        values[key] = os.urandom(120_000)
        cluster.put_object(key, values[key])
        cluster.wait_until_clean()
    path = list_segments(cluster, HOLDER)[0]
    if values[key] not in path.read_bytes():
        cluster.run("rm", key)
        del values[key]
    restart_node(cluster, OTHERS[0])
    for _ in range(20):
        cluster.put_object("garbage", bytes(120_000))
    cluster.wait_until_clean()
    apply_faults(cluster, "fill-disk", HOLDER)  # Garbage collection then takes every segment with garbage.
    wait_until(lambda: not path.with_name("00000002").exists(), "garbage collection removes the second segment", 20)
    apply_faults(cluster, "heal", HOLDER)
    assert path.exists()
    lose_index_and_other_copies(cluster)
    assert {key: cluster.get_object(key) for key in values} == values


@pytest.mark.parametrize("size", [0, 4096, 1_000_000])
def test_salvage_serves_the_last_put_of_a_whole_log(start_cluster, size):
    cluster = start_cluster(nodes=3, groups=1, primary=OTHERS[0], capacity_bytes=CAPACITY_BYTES)
    cluster.put_object("moved", value := os.urandom(4096))
    collect_segments(cluster, HOLDER, value)
    cluster.put_object("key", b"old")
    cluster.put_object("key", value := os.urandom(size))
    cluster.wait_until_clean()
    lose_index_and_other_copies(cluster)
    assert cluster.get_object("key") == value
    assert not cluster.run_json("quarantine", "list", "--prefix", "key")["versions"]


@requires_release
def test_salvage_serves_the_objects_of_release_34df209(select_release, start_cluster):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=CAPACITY_BYTES)
    values = {key: os.urandom(4096) for key in ("key", "unmoved")}
    cluster.put_object("key", values["key"])
    cluster.wait_until_clean()
    collect_segments(cluster, HOLDER, values["key"])
    cluster.put_object("unmoved", values["unmoved"])
    upgrade_monitors(cluster, select_release)
    for node in (HOLDER, *OTHERS):
        restart_node(cluster, node)
    wait_until(lambda: COMMITTED_SURVIVOR in read_survivors(cluster), "the node rewrites the survivor", 30)
    lose_index_and_other_copies(cluster)
    assert {key: cluster.get_object(key) for key in values} == values
