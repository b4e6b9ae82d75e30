"""P1, P4: read errors that end after a start do not cost the intact batches of its journal."""

import signal

import pytest

from cluster.deployment import Deployment
from cluster.harness import TIMEOUT_S, run_kaskade, wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.mounts import create_cluster_on_ext4, fill_file_system, get_data_directory, keep_file_systems_full
from promises.faults import apply_faults
from promises.test_former_members import (
    assert_readable,
    leave_payloads_on_former_member,
    put_objects,
    replace_disks_without_payloads,
)
from promises.test_relayed_read_error import preload_failing_read

FIRST_SEGMENT = "00000001"


def assert_write_outlives_read_errors(cluster, trigger_path):
    cluster.put_object("key", b"old value")
    cluster.wait_until_clean()
    *holders, stale_node = cluster.run_json("explain", 0)["targets"]
    apply_faults(cluster, "kill", stale_node)
    cluster.put_object("key", b"new value")
    apply_faults(cluster, "kill", *holders)
    trigger_path.touch()
    for node in holders:  # A start may also fail while the reads do.
        run_kaskade("cluster", "fault", cluster.directory, "restart", f"node:{node}", check=False)
    trigger_path.unlink()
    cluster.apply_fault("restart", "all")
    for node in range(3):
        cluster.wait_for_node(node, up=True)
    result = cluster.run("get", "key", "-", "--timeout-s", 20, check=False)
    assert_promise(result.stdout == b"new value", (result.returncode, result.stdout, result.stderr))


def test_write_outlives_read_errors_during_the_replay(start_cluster, monkeypatch, tmp_path):
    trigger_path = preload_failing_read(monkeypatch, tmp_path, "segments")
    assert_write_outlives_read_errors(start_cluster(nodes=3, groups=1), trigger_path)


def test_write_outlives_read_errors_in_one_segment(start_cluster, monkeypatch, tmp_path):
    trigger_path = preload_failing_read(monkeypatch, tmp_path, "segments", file_name=FIRST_SEGMENT)
    assert_write_outlives_read_errors(start_cluster(nodes=3, groups=1), trigger_path)


def assert_last_payloads_outlive_read_errors(cluster, monkeypatch, tmp_path, holder, objects):
    """`holder` is a stopped node with the only payloads of `objects`."""
    trigger_path = preload_failing_read(monkeypatch, tmp_path, "segments", file_name=FIRST_SEGMENT)
    trigger_path.touch()
    run_kaskade("cluster", "fault", cluster.directory, "restart", f"node:{holder}", check=False)
    wait_until(lambda: not cluster.is_running(f"node-{holder}"), "the start fails")
    assert "may hold the last copy of a write" in cluster.read_log(f"node-{holder}")
    trigger_path.unlink()
    apply_faults(cluster, "restart", holder)
    cluster.wait_for_node(holder, up=True)
    cluster.run("throttle", 0)
    cluster.wait_until_clean()
    assert_readable(cluster, objects)


def test_start_fails_while_the_other_voters_lack_payloads(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster(nodes=3, groups=1)
    objects = put_objects(cluster, 3, 100_000)
    replace_disks_without_payloads(cluster, [1, 2])
    apply_faults(cluster, "kill", 0)
    cluster.wait_for_node(0, up=False)
    assert_last_payloads_outlive_read_errors(cluster, monkeypatch, tmp_path, 0, objects)


def test_start_of_a_former_member_fails_while_the_voters_lack_payloads(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster(groups=1)
    objects = put_objects(cluster, 3, 100_000)
    former_voter = leave_payloads_on_former_member(cluster, restarts_member=False)
    assert_last_payloads_outlive_read_errors(cluster, monkeypatch, tmp_path, former_voter, objects)


@pytest.mark.parametrize("node_count, group_count", [(3, 1), (3, 16), (6, 16)])
def test_node_with_an_unreadable_segment_is_repaired(start_cluster, monkeypatch, tmp_path, node_count, group_count):
    cluster = start_cluster(nodes=node_count, groups=group_count)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", 0)
    cluster.wait_for_node(0, up=False)
    preload_failing_read(monkeypatch, tmp_path, "segments", file_name=FIRST_SEGMENT).touch()
    apply_faults(cluster, "restart", 0)
    cluster.wait_for_node(0, up=True)
    cluster.wait_until_clean()
    assert cluster.get_object("key") == b"value"


def test_node_discards_unreadable_batches_beside_a_down_voter_only_on_request(monkeypatch, tmp_path):
    with Deployment() as deployment:
        deployment.create(group_count=1, node_count=3)
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(3):
            deployment.start_node(node)
        deployment.wait_until_clean()
        deployment.put_object("key", b"value")
        deployment.wait_until_clean()
        deployment.stop_processes("node-0", "node-1", signal_number=signal.SIGKILL)
        deployment.wait_for_node(0, up=False)
        preload_failing_read(monkeypatch, tmp_path, "data-0/segments", file_name=FIRST_SEGMENT).touch()
        deployment.start_node(0)
        assert deployment.processes["node-0"].wait(TIMEOUT_S) != 0
        assert "--discard-unreadable-data" in deployment.read_log("node-0")
        deployment.start_node(0, "--discard-unreadable-data")
        deployment.wait_for_node(0, up=True, generation=2)
        deployment.start_node(1)
        deployment.wait_until_clean()
        assert deployment.get_object("key") == b"value"


def assert_node_starts_on_a_full_file_system(monkeypatch, tmp_path, directory_name, unreadable_name, has_reserve):
    with create_cluster_on_ext4({0: 64}) as cluster:
        cluster.start(nodes=3, groups=1)
        cluster.put_object("key", b"value")
        cluster.wait_until_clean()
        directory = get_data_directory(cluster, 0)
        wait_until(lambda: (directory / "reserve").exists() and (directory / "reserve").stat().st_size, "the reserve")
        with keep_file_systems_full([directory]):
            apply_faults(cluster, "kill", 0)
            cluster.wait_for_node(0, up=False)
            if not has_reserve:
                (directory / "reserve").unlink()
            fill_file_system(directory)
            preload_failing_read(monkeypatch, tmp_path, directory_name, file_name=unreadable_name).touch()
            result = run_kaskade("cluster", "fault", cluster.directory, "restart", "node:0", check=False)
            assert_promise(result.returncode == 0, result.stderr)
            cluster.wait_for_node(0, up=True)


def test_full_node_starts_with_an_unreadable_sync_mark(monkeypatch, tmp_path):
    assert_node_starts_on_a_full_file_system(monkeypatch, tmp_path, "data", "sync-mark", has_reserve=False)


@pytest.mark.parametrize(
    "has_reserve", [True, pytest.param(False, marks=mark_known_issue("a salvage needs the reserve file"))]
)
def test_full_node_starts_with_an_unreadable_segment(monkeypatch, tmp_path, has_reserve):
    assert_node_starts_on_a_full_file_system(monkeypatch, tmp_path, "segments", FIRST_SEGMENT, has_reserve)
