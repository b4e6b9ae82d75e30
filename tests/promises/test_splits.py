"""Rule Y on disk stores: collection, moves, damage and rollbacks during and after the separation of the children."""

import contextlib
import os
import shutil
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import delete_objects, fill_cluster, wait_for_promise
from cluster.harness import wait_until
from cluster.releases import requires_release, upgrade_monitors
from cluster.status_codes import CONDITION_FAILED, OK
from promises.clients import NativeClient, create_payload
from promises.faults import (
    apply_faults,
    assert_no_damage_reports,
    assert_no_new_members,
    damage_file,
    read_all_keys_without_each_node,
)
from promises.history import ABSENT, ANSWERS
from promises.recorder import NATIVE_SIZES, Recorder
from promises.stores import CAPACITY_BYTES, collect_segments, list_manifests, list_segments, run_overwrites
from promises.streams import Download, Upload
from promises.test_log_only_voters import scenario  # noqa: F401

MIB = 1 << 20
OPTIONS = {"nodes": 3, "groups": 1, "capacity_bytes": CAPACITY_BYTES}
RECORDS_PER_STEP = [pytest.param(5), *(pytest.param(count, marks=pytest.mark.long) for count in (1, 50_000))]


@pytest.fixture(params=RECORDS_PER_STEP)
def separation(request, monkeypatch):
    monkeypatch.setenv("KASKADE_SEPARATION_RECORDS", str(request.param))


def split_all(cluster, level_count=1):
    for _ in range(level_count):
        cluster.run("split", "--all", "--force")


def restart_nodes(cluster, action, *nodes):
    apply_faults(cluster, action, *nodes)
    apply_faults(cluster, "restart", *nodes)
    cluster.wait_until_clean()


@contextlib.contextmanager
def record_objects(cluster):
    """Stores inline objects and packed blobs, and a blob with a file of its own. Checks the history at the end."""
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        recorder = Recorder("splits", client, NATIVE_SIZES)
        for object_count, size in ((600, 4096), (40, 200_000), (2, 9 * MIB)):
            recorder.create_objects(object_count, size)
        try:
            yield recorder
        finally:
            recorder.assert_no_violations()


def write_checkpoint(cluster, *nodes):
    """Only records that are in the index before a split need a separation. Aging also sorts the segments."""
    manifests = {node: list_manifests(cluster, node) for node in nodes}
    apply_faults(cluster, "age-store", *nodes)
    wait_until(lambda: all(list_manifests(cluster, node) - manifests[node] for node in nodes), "the checkpoints")


def put_sparse_payloads(cluster):
    """Returns objects that share their segments with garbage, so that garbage collection moves them first."""
    values = {f"sparse/{index}": os.urandom(100) for index in range(12)}
    for key in [None] * 10 + list(values):  # The first puts end the current segment.
        cluster.put_object("garbage", bytes(120_000))
        if key:
            cluster.put_object(key, values[key])
    return values


def count_allocated_bytes(directory):
    total = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


@pytest.mark.cores(2)
def test_collection_and_sort_keep_the_payloads_of_ancestors(start_cluster, separation):
    cluster = start_cluster(**OPTIONS)
    with record_objects(cluster) as recorder:
        values, manifests = put_sparse_payloads(cluster), list_manifests(cluster, 0)
        write_checkpoint(cluster, 1)
        split_all(cluster)
        wait_until(lambda: list_manifests(cluster, 0) - manifests, "node 0 has the records in its index")
        split_all(cluster)
        collect_segments(cluster, 0, *values.values())
        with run_overwrites(recorder):
            cluster.apply_fault("age-store", "all")
            split_all(cluster)
            wait_until(lambda: any(path.name >= "c" for path in list_segments(cluster, 0)), "node 0 sorts")
            split_all(cluster)
        cluster.apply_fault("power-loss", "all")
        cluster.apply_fault("restart", "all")
        for node in range(3):
            cluster.wait_until_clean()
            apply_faults(cluster, "kill", node)
            assert {key: cluster.get_object(key) for key in values} == values
            assert all(recorder.get(recorder.client, key).outcome in ANSWERS for key in recorder.unique_keys)
            apply_faults(cluster, "restart", node)
    assert_no_damage_reports(cluster)
    assert_no_new_members(cluster)


@pytest.mark.long
@pytest.mark.parametrize("fault", ["none", "power-loss"])
def test_children_move_apart_and_their_space_returns(start_cluster, separation, fault):
    cluster = start_cluster(**OPTIONS | {"nodes": 6})
    with record_objects(cluster) as recorder:
        voters = cluster.run_json("explain", 0)["voters"]
        write_checkpoint(cluster, *voters)
        for node in voters[:2]:
            split_all(cluster)
            if fault != "none":
                restart_nodes(cluster, fault, node)
            cluster.wait_until_clean()
            cluster.run("drain", f"node:{node}")
            cluster.wait_until_clean()
            cluster.run("add", f"node:{node}")
        for rack in range(3):
            cluster.wait_until_clean()
            cluster.apply_fault("kill", f"rack:{rack}")
            recorder.read_all_keys()
            cluster.apply_fault("restart", f"rack:{rack}")
        cluster.wait_until_clean()
        for key in recorder.unique_keys:
            recorder.delete(recorder.client, key)
        split_all(cluster)

        def list_blob_bytes():
            return [count_allocated_bytes(path) for path in cluster.directory.glob("node-*/data/blobs")]

        wait_until(lambda: max(list_blob_bytes()) < MIB, "the blobs are removed", 240)
    assert_no_damage_reports(cluster)
    assert_no_new_members(cluster)


@pytest.mark.long
@pytest.mark.parametrize("key_size, payload_size", [(20, 4096), (1000, 100), (20, 200_000)])
def test_full_stores_are_split_emptied_and_filled_again(start_cluster, separation, key_size, payload_size):
    cluster = start_cluster(**OPTIONS | {"capacity_bytes": 24_000_000})
    data = os.urandom(payload_size)
    with BulkClient(cluster) as client:
        keys = fill_cluster(client, key_size, data)
        split_all(cluster, 3)
        for action in ("power-loss", "restart"):  # A full node cannot catch up, so the groups may stay degraded.
            apply_faults(cluster, action, 0)
        assert all(client.get_object(key) == data for key in keys)
        delete_objects(client, keys)
        cluster.wait_until_clean()
        for batch in range(10):
            batch_keys = make_keys(len(keys) // 15, key_size, b"%d" % batch)
            wait_for_promise(
                lambda: set(run_requests(lambda key: client.put_object(key, data), batch_keys)) == {OK},
                f"batch {batch} of the second fill is refused",
            )
    assert_no_new_members(cluster)


@pytest.mark.long
@pytest.mark.parametrize("is_collected", [False, True])
def test_last_copy_is_salvaged_from_the_segments_of_ancestors(start_cluster, separation, is_collected):
    cluster = start_cluster(**OPTIONS)
    with record_objects(cluster) as recorder:
        if is_collected:
            write_checkpoint(cluster, 0)
        sparse_values = put_sparse_payloads(cluster)
        for step in range(2):
            split_all(cluster)
            for key in recorder.unique_keys[step::20]:
                recorder.delete(recorder.client, key)
            for key in recorder.unique_keys[2 + step::20]:
                recorder.put(recorder.client, key, 100)
        if is_collected:
            collect_segments(cluster, 0, *sparse_values.values())
        cluster.wait_until_clean()
        apply_faults(cluster, "stop", 0, 1, 2)
        shutil.rmtree(cluster.directory / "node-0/data/index")
        apply_faults(cluster, "wipe", 1, 2)
        apply_faults(cluster, "restart", 0, 1, 2)

        def is_serving():
            cluster.run("declare-lost", "--yes", check=False)
            return cluster.run_json("status")["unavailable_group_count"] == 0

        wait_until(is_serving, "every group serves")
        values = {operation.key: operation.value for operation in recorder.operations}
        expected = {key: None if value == ABSENT else create_payload(value) for key, value in values.items()}
        if is_collected:  # Then only the index has the tombstones and the records of blobs, also without a split.
            expected = {key: data for key, data in expected.items() if data and len(data) <= 4096}
        expected |= sparse_values
        with BulkClient(cluster) as client:
            assert [key for key, data in expected.items() if client.get_object(key.encode()) != data] == []


@pytest.mark.cores(2)
def test_rolled_back_parent_does_not_vote_for_its_children(start_cluster):
    cluster = start_cluster(**OPTIONS)
    with record_objects(cluster) as recorder:
        apply_faults(cluster, "snapshot", 0)
        apply_faults(cluster, "kill", 1)
        split_all(cluster, 2)
        recorder.create_objects(40, 100)
        apply_faults(cluster, "kill", 0, 2)
        apply_faults(cluster, "rollback", 0)
        apply_faults(cluster, "restart", 0, 1)
        with contextlib.closing(NativeClient(cluster.config_path, 500)) as client:
            assert all(recorder.get(client, key).outcome not in ANSWERS for key in recorder.unique_keys[-8:])
        apply_faults(cluster, "restart", 2)
        read_all_keys_without_each_node(cluster, recorder)


@pytest.mark.long
@pytest.mark.parametrize("directory", ["index", "segments", "blobs"])
def test_damaged_copies_are_split_and_repaired(record_load, generator, separation, directory):
    with record_load(**OPTIONS) as (cluster, recorder):
        recorder.create_objects(600, 4096)
        recorder.create_objects(20, 200_000)
        for _ in range(3):
            write_checkpoint(cluster, 0)
            split_all(cluster)
            apply_faults(cluster, generator.choice(("stop", "kill")), 0)
            paths = sorted(cluster.directory.glob(f"node-0/data/{directory}/**/*"))
            damage_file(generator.choice([path for path in paths if path.is_file() and path.stat().st_size]), generator)
            apply_faults(cluster, "restart", 0)
            time.sleep(generator.choice((0, 0.1, 0.5)))
            split_all(cluster)
            cluster.wait_until_clean()
        recorder.is_load_suspended = True
        read_all_keys_without_each_node(cluster, recorder)
        recorder.is_load_suspended = False


@pytest.mark.long
def test_log_only_copy_is_split(scenario, separation):  # noqa: F811
    with scenario() as state:
        split_all(state.cluster, 2)
        state.apply_fault("kill", state.whole_voters[0])
        state.recorder.wait_for_writes()
        state.apply_fault("restart", state.whole_voters[0])
        split_all(state.cluster)
        state.run_random_faults()


@pytest.mark.cores(2)
@pytest.mark.parametrize("action", ["power-loss", pytest.param("stop", marks=pytest.mark.long)])
def test_transfers_continue_through_splits_and_restarts(start_cluster, action):
    cluster = start_cluster(**OPTIONS)
    with record_objects(cluster) as recorder, contextlib.ExitStack() as stack:
        first = stack.enter_context(contextlib.closing(Upload(cluster, recorder, 70 * MIB))).finish()
        download = stack.enter_context(contextlib.closing(Download(cluster, recorder, first.key, first.value)))
        upload = stack.enter_context(contextlib.closing(Upload(cluster, recorder, 70 * MIB)))
        upload.advance(40 * MIB)
        for node in range(3 if action == "stop" else 1):
            split_all(cluster)
            restart_nodes(cluster, action, node)
            split_all(cluster)
            upload.advance(5 * MIB)
            download.advance(5 * MIB)
        assert upload.finish().outcome in ANSWERS and download.finish().outcome in ANSWERS
        read_all_keys_without_each_node(cluster, recorder)


@requires_release
@pytest.mark.long
def test_upgraded_store_is_split_and_an_old_client_is_refused(start_cluster, select_release, separation):
    cluster = start_cluster(**OPTIONS | {"groups": 3})
    values = {f"old/{index}": os.urandom(200_000 if index % 8 == 0 else 4096) for index in range(80)}
    for key, value in values.items():
        cluster.put_object(key, value)
    sparse_values = put_sparse_payloads(cluster)
    upgrade_monitors(cluster, select_release)
    for node in range(3):
        restart_nodes(cluster, "stop", node)
    wait_until(lambda: cluster.run_json("status")["cluster_version"] == 2, "cluster version 2")
    assert cluster.run("split", "--all", "--force", check=False).returncode == CONDITION_FAILED
    select_release("old")
    with contextlib.closing(Upload(cluster, Recorder("old", None, {}), 70 * MIB, timeout_s=5)) as upload:
        upload.advance(40 * MIB)
        select_release("new")
        cluster.run("finish-upgrade", "--yes")
        split_all(cluster, 2)
        assert "needs 0.3.0 or later" in upload.finish().detail
    collect_segments(cluster, 0, *sparse_values.values())
    write_checkpoint(cluster, 0, 1, 2)
    values |= sparse_values
    with BulkClient(cluster) as client:
        for node in range(3):
            apply_faults(cluster, "power-loss", node)
            assert {key: client.get_object(key.encode()) for key in values} == values
            restart_nodes(cluster, "kill", node)
    assert_no_damage_reports(cluster)
    assert_no_new_members(cluster)
