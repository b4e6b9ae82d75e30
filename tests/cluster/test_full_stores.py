"""Stores that clients fill: deletes always work, their space returns, and no store passes its limit."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import (
    PAYLOAD,
    count_stored_bytes,
    delete_objects,
    fill_cluster,
    put_past_full_voter,
    wait_for_promise,
)
from cluster.harness import TIMEOUT_S
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.mounts import create_cluster_on_ext4, get_data_directory
from cluster.processes import kill_child, pause_process
from cluster.status_codes import NO_SPACE, OK
from promises.markers import requires_rounds


def assert_no_node_was_full(cluster):
    load_percents = [node["load_percent"] for node in cluster.get_nodes().values()]
    assert_promise(load_percents == [100] * 3, load_percents)


@pytest.mark.parametrize("key_size, payload_size", [(20, 4096), (200, 4096), (20, 128 * 1024)])
def test_full_file_systems_can_be_emptied_and_filled_again(key_size, payload_size):
    data = os.urandom(payload_size)
    with create_cluster_on_ext4({node: 32 for node in range(3)}) as cluster:
        cluster.start(nodes=3, groups=4)
        with BulkClient(cluster) as client:
            keys = fill_cluster(client, key_size, data)
            delete_objects(client, keys)
            cluster.apply_fault("stop", "all")
            cluster.apply_fault("restart", "all")
            for batch in range(10):
                batch_keys = make_keys(len(keys) // 15, key_size, b"%d" % batch)
                wait_for_promise(
                    lambda: set(run_requests(lambda key: client.put_object(key, data), batch_keys)) == {OK},
                    f"batch {batch} of the second fill is refused",
                )


def assert_refused_put_stays_absent(cluster, client, stored_keys, put_code):
    assert_promise(put_code == NO_SPACE, f"code {put_code}")
    delete_objects(client, stored_keys)
    wait_for_promise(lambda: client.put_object(b"later", PAYLOAD) == OK, "the empty cluster takes no put")
    assert cluster.run("head", "late", check=False).returncode == 1


def test_put_with_a_lost_attempt_is_refused_by_full_stores(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=8_000_000)
    with BulkClient(cluster, 30) as client:
        keys = fill_cluster(client, 20)
        primary = cluster.run_json("locate", "late")["primary"]
        pause_process(cluster.get_pid(f"node-{primary}"))
        with ThreadPoolExecutor(1) as pool:
            put = pool.submit(client.put_object, b"late", PAYLOAD)
            cluster.wait_for_node(primary, up=False)
            for action in ("kill", "restart"):
                cluster.apply_fault(action, f"node:{primary}")
        assert_refused_put_stays_absent(cluster, client, keys, put.result())


@requires_rounds
@mark_known_issue("the paused primary may hold the put, so the group cannot settle it")
def test_put_with_a_lost_attempt_is_refused_beside_a_paused_primary(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=8_000_000)
    with BulkClient(cluster, 30) as client:
        keys = fill_cluster(client, 20)
        primary_pid = cluster.get_pid(f"node-{cluster.run_json('locate', 'late')['primary']}")
        pause_process(primary_pid)
        try:
            code = client.put_object(b"late", PAYLOAD)
        finally:
            os.kill(primary_pid, signal.SIGCONT)
        assert_refused_put_stays_absent(cluster, client, keys, code)


def test_replica_that_fills_first_serves_again_after_deletes():
    with create_cluster_on_ext4({2: 24}) as cluster:
        cluster.start(nodes=3, groups=4)
        with BulkClient(cluster) as client:
            keys = make_keys(12_000, 200)
            put_past_full_voter(keys, lambda key: client.put_object(key, PAYLOAD))
            delete_objects(client, keys)
            result = cluster.run("wait-clean", "--timeout-s", TIMEOUT_S - 10, check=False)
            assert_promise(result.returncode == 0, result.stderr)
            cluster.apply_fault("stop", "node:0")
            wait_for_promise(lambda: client.put_object(b"later", PAYLOAD) == OK, "node 2 takes no put")


@pytest.mark.parametrize("takeover", ["true", "false"])
def test_replica_stays_within_its_capacity(start_cluster, takeover):
    capacity_bytes = 10_000_000
    cluster = start_cluster(nodes=3, groups=4)
    cluster.stop()
    cluster.config_path.write_text(f"takeover = {takeover}\n" + cluster.config_path.read_text())
    cluster.start()
    cluster.apply_fault("stop", "node:2")
    cluster.start(capacity_bytes=capacity_bytes)
    with BulkClient(cluster) as client:
        keys = make_keys(8000, 200)
        put_past_full_voter(keys, lambda key: client.put_object(key, PAYLOAD, os.urandom(1024)))
    cluster.apply_fault("kill", "node:2")
    stored_bytes = count_stored_bytes(cluster, 2)
    assert_promise(stored_bytes < capacity_bytes * 1.25, stored_bytes)


@pytest.mark.cores(2)
def test_tombstones_leave_space_for_objects(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, capacity_bytes=16_000_000)
    with BulkClient(cluster) as client:
        for batch in range(16):
            keys = make_keys(600, 1024, b"%d" % batch)
            wait_for_promise(
                lambda: set(run_requests(lambda key: client.put_object(key, PAYLOAD), keys)) == {OK},
                f"batch {batch} is refused by an empty cluster",
            )
            delete_objects(client, keys)


def test_overwrites_of_a_large_object_fill_no_node(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=200_000_000)
    data = os.urandom(6_000_000)
    with BulkClient(cluster) as client:
        assert [client.put_object(b"large", data) for _ in range(80)] == [OK] * 80
    assert_no_node_was_full(cluster)


def test_deleted_metadata_leaves_space_for_objects(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, capacity_bytes=50_000_000)
    with BulkClient(cluster) as client:
        keys = make_keys(1500, 24)
        results = run_requests(lambda key: client.put_object(key, PAYLOAD, os.urandom(8000)), keys, thread_count=4)
        assert_promise(set(results) == {OK}, "puts of two thirds of the capacity are refused")
        delete_objects(client, keys)
        results = run_requests(lambda key: client.put_object(key, PAYLOAD), make_keys(7000, 20), thread_count=4)
        assert_promise(set(results) == {OK}, "puts of the second fill are refused")
    assert_no_node_was_full(cluster)


@pytest.mark.parametrize(
    "lost_files",
    ["one_run", "manifests", "half_of_the_runs", "all_runs", "half_of_each_run"],
)
def test_full_node_starts_with_a_damaged_index(lost_files):
    with create_cluster_on_ext4({node: 48 for node in range(3)}) as cluster:
        cluster.start(nodes=3, groups=6)
        with BulkClient(cluster) as client:
            fill_cluster(client, key_size=300)
        cluster.apply_fault("stop", "node:0")
        index_directory = get_data_directory(cluster, 0) / "index"
        run_paths = sorted(index_directory.glob("*.run"))
        lost_paths = {
            "one_run": [run_paths[len(run_paths) // 4]],
            "manifests": set(index_directory.iterdir()) - set(run_paths),
            "half_of_the_runs": run_paths[::2],
        }
        for path in lost_paths.get(lost_files, run_paths):
            size = path.stat().st_size
            intact_size = size // 2 if lost_files == "half_of_each_run" else 0
            with path.open("r+b") as file:  # The file system has no free block.
                file.seek(intact_size)
                file.write(bytes(size - intact_size))
        restart = cluster.start_command("cluster", "fault", cluster.directory, "restart", "node:0")
        try:
            wait_for_promise(
                lambda: cluster.get_node_status(0)["up"],
                "node 0 does not start",
                timeout_s=TIMEOUT_S / 2 if lost_files == "one_run" else 20,
            )
        finally:
            kill_child(restart)
