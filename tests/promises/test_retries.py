"""A retried write succeeds once through a failover, and is not acknowledged if it was never durable on 2 voters."""

import concurrent.futures
import contextlib
import signal
import threading
import time

import pytest

from cluster.harness import RECOVERY_ACTIONS, wait_until
from cluster.releases import requires_release
from promises.clients import NativeClient, Reply, create_payload
from promises.faults import (
    apply_faults,
    apply_monitor_faults,
    assert_no_new_members,
    copy_etcd_directories,
    send_signal,
)
from promises.history import Outcome
from promises.recorder import Recorder
from promises.stores import list_segments, read_segments

PUT_COUNT = 24
PUT_SIZE = 3000

with_and_without_release = pytest.mark.parametrize(
    "is_mixed", [pytest.param(False, id="one_build"), pytest.param(True, id="mixed", marks=requires_release)]
)


@pytest.fixture
def select_build(request, is_mixed):
    """Like select_release, but without `is_mixed` every program is of this build."""
    return request.getfixturevalue("select_release") if is_mixed else lambda release: None


@with_and_without_release
def test_retries_through_failovers_succeed_once(record_load, generator, select_build):
    """Slow syncs keep appended writes in flight at each fault. A second execution would fail the put's condition."""
    with record_load(nodes=3, sync_delay_ms=30) as (cluster, recorder):
        stop_event = threading.Event()

        def create_objects(size):
            while not stop_event.is_set():
                reply = recorder.create(recorder.client, size, Reply(Outcome.NOT_FOUND))
                assert reply.outcome is Outcome.OK, reply

        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            results = pool.map(create_objects, [PUT_SIZE] * 15 + [140_000])
            try:
                actions = generator.sample(("kill", "power-loss", "pause", "isolate", "stop"), 5)
                for index, action in enumerate(["kill", "power-loss", *actions]):
                    select_build("old" if index % 3 == 2 else "new")
                    apply_faults(cluster, action, index % 3)
                    cluster.wait_for_node(index % 3, up=False)
                    recorder.wait_for_writes()
                    apply_faults(cluster, RECOVERY_ACTIONS[action], index % 3)
                    cluster.wait_until_clean()
            finally:
                stop_event.set()
            list(results)
        assert_no_new_members(cluster)


def wait_for_payloads(cluster, node, payloads):
    """Polls often, since after 200 ms a primary appends a stall mark, which proves its entries uncommitted."""
    deadline = time.monotonic() + 20
    while not all(map(read_segments(cluster, node).__contains__, payloads)):
        assert time.monotonic() < deadline, f"timeout after 20 s: node {node} has each payload"
        time.sleep(0.005)


def damage_payloads(cluster, node, payloads):
    for path in list_segments(cluster, node):
        content = path.read_bytes()
        for payload in payloads:
            content = content.replace(payload, payload[::-1])
        path.write_bytes(content)


def find_serving_row(cluster):
    """Returns the output of `explain` for group 0 if the primary in it is the only member that acts as one."""
    row = cluster.run_json("explain", 0)
    primaries = [member["node"] for member in row["members"] if "primary, serving" in member.get("description", "")]
    return row if primaries == [row["primary"]] else None


def is_only_survivor_registered(cluster):
    row = cluster.run_json("explain", 0)
    return "replaced" in row.get("reason", "") and any(member.get("last_index") for member in row["members"])


@with_and_without_release
@pytest.mark.parametrize(
    "recovery, is_damaged",
    [("peering", True), ("declare-lost", False), ("declare-lost", True), ("restore", False), ("restore", True)],
)
def test_retry_of_a_write_with_one_copy_is_not_acknowledged(
    start_cluster, generator, request, select_build, is_mixed, recovery, is_damaged
):
    """Only the primary syncs the writes. Both followers lose their disks, or with `peering` one does, and the other
    never receives the writes. In a mixed cluster, the wiped nodes and the monitors run the release."""
    if is_mixed and recovery == "restore":
        pytest.skip("etcd must not be restored during an upgrade")
    cluster = start_cluster(nodes=4, racks=4, groups=1)
    if recovery == "restore":
        apply_monitor_faults(cluster, "kill")
        copy_etcd_directories(cluster, "data", "snapshot")
        apply_monitor_faults(cluster, "restart")
        for action in ("kill", "restart"):  # Gives the stores a term that the snapshot lacks.
            apply_faults(cluster, action, *range(4))
    cluster.wait_until_clean()
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(contextlib.closing(NativeClient(cluster.config_path, 60_000)))
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor(PUT_COUNT))
        recorder = Recorder(request.node.name, client, {})
        recorder.create_objects(PUT_COUNT, PUT_SIZE)
        # A slow primary may have lost its group to a ballot during those puts.
        row = wait_until(lambda: find_serving_row(cluster), "the map names the serving primary")
        primary = row["primary"]
        followers = generator.sample(sorted(set(row["voters"]) - {primary}), 2)
        wiped_nodes = followers[:1] if recovery == "peering" else followers
        values = {key: f"retried {key}:{PUT_SIZE}" for key in recorder.unique_keys}
        payloads = [create_payload(value) for value in values.values()]

        def overwrite_key(key):
            return recorder.record("put", key, lambda: client.put(key, values[key], None), values[key])

        select_build("new")  # The release's `pause` returns before all threads have stopped.
        apply_monitor_faults(cluster, "pause")  # The primary admits writes only while the map shows a live follower.
        apply_faults(cluster, "pause", *followers)
        select_build("old")
        replies = pool.map(overwrite_key, values)
        wait_for_payloads(cluster, primary, payloads)
        send_signal(cluster, signal.SIGKILL, *range(4))
        apply_faults(cluster, "kill", *range(4))
        apply_faults(cluster, "wipe", *wiped_nodes)
        if is_damaged:
            damage_payloads(cluster, primary, payloads)
        if recovery == "restore":
            apply_monitor_faults(cluster, "kill")
            copy_etcd_directories(cluster, "snapshot", "data")
        apply_monitor_faults(cluster, "restart")
        apply_faults(cluster, "restart", *wiped_nodes)
        select_build("new")
        cluster.apply_fault("restart", "all")
        if recovery != "peering":
            wait_until(lambda: is_only_survivor_registered(cluster), "all voters have registered")
            cluster.run("declare-lost", "--yes")

        for reply in replies:
            assert reply.outcome is Outcome.UNKNOWN and "disks that held it were lost" in reply.detail, reply
        assert {key: recorder.get(client, key).value for key in values} == values, "a retry restored no payload"
        cluster.wait_until_clean()
        apply_faults(cluster, "kill", primary)
        recorder.read_all_keys()
        recorder.create_objects(PUT_COUNT, PUT_SIZE)
        recorder.assert_no_violations()
