"""The clocks of the nodes step back after a shortage of space has purged the tombstone of a key."""

import contextlib
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import PAYLOAD
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults
from promises.preload import compile_library
from s3.endpoint import MIB, Endpoint, get_outcome
from s3.test_clock_step import CLOCK_SOURCE

TARGET = {"Bucket": "clips", "Key": "playlist"}


@pytest.fixture
def preload_clock(request, tmp_path, monkeypatch):
    """Its parameter is the size of the step in seconds."""
    source = CLOCK_SOURCE.replace("-= 600;", f"-= {getattr(request, 'param', 600)};")
    library_path = compile_library(source, tmp_path / "clock.so")

    @contextlib.contextmanager
    def set_environment():
        with monkeypatch.context() as environment:
            environment.setenv("LD_PRELOAD", str(library_path))
            environment.setenv("CLOCK_STEP_FILE", str(tmp_path / "step"))
            yield

    return set_environment


def put_and_delete_key(s3):
    """Returns the Last-Modified of the put."""
    s3.create_bucket(Bucket="clips")
    s3.put_object(**TARGET, Body=b"first")
    first_time = s3.head_object(**TARGET)["LastModified"]
    s3.delete_object(**TARGET)
    return first_time


def restart_nodes(cluster, preload_clock):
    apply_faults(cluster, "kill", 0, 1, 2)
    with preload_clock():
        apply_faults(cluster, "restart", 0, 1, 2)


def purge_tombstones(cluster):
    cluster.put_object("commits-the-delete", b"")
    apply_faults(cluster, "fill-disk", 0, 1, 2)
    time.sleep(5)  # Lets the purge horizon advance.
    apply_faults(cluster, "heal", 0, 1, 2)
    time.sleep(2)  # Lets a checkpoint purge the tombstone.


def replace_stores(cluster, preload_clock):
    for node in range(3):
        with preload_clock():
            for action in ("kill", "wipe", "restart"):
                apply_faults(cluster, action, node)
        wait_until(lambda: cluster.run_json("status")["nodes"][node]["generation"] == 2, "the new store registers")
        cluster.wait_until_clean()


def check_next_time(s3, first_time):
    wait_until(lambda: get_outcome(s3.put_object, **TARGET, Body=b"second") == "OK", "the second put succeeds")
    second_time = s3.head_object(**TARGET)["LastModified"]
    assert_promise(second_time > first_time, f"Last-Modified went from {first_time} to {second_time}")


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_last_modified_does_not_decrease_after_a_tombstone_purge(
    start_cluster, tmp_path, preload_clock, restarts_nodes
):
    with preload_clock():
        cluster = start_cluster(nodes=3, groups=1, s3=True, capacity_bytes=16_000_000)
    s3 = Endpoint.from_cluster(cluster).create_client()
    first_time = put_and_delete_key(s3)
    with BulkClient(cluster) as client:
        for batch in range(10):  # Only the index merges matter, so refused requests are ignored.
            keys = make_keys(600, 1024, b"%d" % batch)
            run_requests(lambda key: client.put_object(key, PAYLOAD), keys)
            run_requests(client.delete_object, keys, stops_at_error=False)
    if restarts_nodes:
        restart_nodes(cluster, preload_clock)
    (tmp_path / "step").touch()
    check_next_time(s3, first_time)


def test_restarted_store_with_much_data_keeps_the_time_of_a_purged_tombstone(start_cluster, tmp_path, preload_clock):
    with preload_clock():
        cluster = start_cluster(nodes=3, groups=1, s3=True)
    cluster.put_object("clip", bytes(128 * MIB))
    s3 = Endpoint.from_cluster(cluster).create_client()
    first_time = put_and_delete_key(s3)
    purge_tombstones(cluster)
    restart_nodes(cluster, preload_clock)
    (tmp_path / "step").touch()
    check_next_time(s3, first_time)


def test_running_node_keeps_the_time_of_a_purged_tombstone(start_cluster, tmp_path, preload_clock):
    with preload_clock():
        cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    first_time = put_and_delete_key(s3)
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, b""), make_keys(500, 16))) == {0}
    cluster.wait_until_clean()
    purge_tombstones(cluster)
    (tmp_path / "step").touch()
    check_next_time(s3, first_time)


def test_members_that_never_saw_a_tombstone_keep_its_time(start_cluster, tmp_path, preload_clock):
    with preload_clock():
        cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    first_time = put_and_delete_key(s3)
    purge_tombstones(cluster)
    replace_stores(cluster, preload_clock)
    (tmp_path / "step").touch()
    check_next_time(s3, first_time)


def put_native_key(cluster, key):
    """Returns its time. A gateway whose clock is an hour off would refuse the signature."""
    cluster.run("put", key, "-", "-m", ".time=")
    return cluster.run_json("head", key)["modified_unix_us"]


@pytest.mark.parametrize("preload_clock", [3600], indirect=True)
@pytest.mark.parametrize("later_event", [None, "purge", "wipes"])
def test_time_of_a_purged_tombstone_outlives_a_step_of_an_hour(start_cluster, tmp_path, preload_clock, later_event):
    with preload_clock():
        cluster = start_cluster(nodes=3, groups=1)
    first_time = put_native_key(cluster, "key")
    cluster.run("rm", "key")
    cluster.wait_until_clean()
    purge_tombstones(cluster)
    (tmp_path / "step").touch()
    if later_event == "purge":
        cluster.put_object("other", b"")
        cluster.run("rm", "other")
        purge_tombstones(cluster)
    elif later_event == "wipes":
        replace_stores(cluster, preload_clock)
    second_time = put_native_key(cluster, "key")
    assert_promise(second_time > first_time, f"the time went from {first_time} to {second_time}")


@pytest.mark.parametrize("preload_clock", [-3600], indirect=True)
def test_tombstone_of_clocks_that_were_ahead_misdates_no_key(start_cluster, tmp_path, preload_clock):
    (tmp_path / "step").touch()
    with preload_clock():
        cluster = start_cluster(nodes=3, groups=1)
        assert put_native_key(cluster, "key") / 1e6 > time.time() + 3000
        cluster.run("rm", "key")
        purge_tombstones(cluster)
    (tmp_path / "step").unlink()
    assert abs(put_native_key(cluster, "other") / 1e6 - time.time()) < 60
