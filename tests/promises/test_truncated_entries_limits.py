"""`declare-lost` restarts a group from a damaged copy that holds entries which a failover has dropped."""

import shutil
import signal
import time

import pytest

from cluster.bulk_client import BulkClient, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults, send_signal
from promises.stores import CAPACITY_BYTES, find_last_log_entry, list_segments, read_segments
from promises.test_salvaged_duplicate_indexes import move_primary
from promises.test_salvaged_journal_gap import BATCH_MAGIC, HOLDER, OTHERS, declare_others_lost, zero_range


def read_value(cluster, key):
    result = cluster.run("get", key, "-", "--timeout-s", 10, check=False)
    return result.stdout if result.returncode == 0 else result.stderr


def read_restored_value(cluster, key):
    """Rule S: a put whose proof of commit is lost must be served, or else be named and restorable."""
    read_value(cluster, key)  # The group serves once its unproven versions are quarantined.
    cluster.run("quarantine", "restore", "--all")
    return read_value(cluster, key)


def read_survivors(cluster):
    try:
        return b"".join(path.read_bytes() for path in list_segments(cluster, HOLDER) if path.name >= "8")
    except FileNotFoundError:
        return b""


def move_payload(cluster, payload):
    apply_faults(cluster, "fill-disk", HOLDER)  # Starts a garbage collection.
    wait_until(lambda: payload in read_survivors(cluster), "the payload is in a survivor segment", 20)
    wait_until(lambda: list_segments(cluster, HOLDER)[0].name != "00000001", "a checkpoint follows", 20)
    apply_faults(cluster, "heal", HOLDER)
    time.sleep(2)  # For the next measurement of the free space.


@pytest.mark.parametrize("is_replaced", [False, True])
def test_salvage_keeps_an_acknowledged_put_that_a_catch_up_replaced(start_cluster, is_replaced):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    with BulkClient(cluster) as client:
        assert client.put_object(b"first", b"value") == OK
        assert client.put_object(b"key", b"acknowledged-1") == OK
        wait_until(lambda: b"acknowledged-1" in read_segments(cluster, HOLDER), "the primary writes the entry")
        send_signal(cluster, signal.SIGKILL, HOLDER)  # The journal lacks the operation that applies the entry.
    apply_faults(cluster, "kill", HOLDER)
    cluster.put_object("key" if is_replaced else "other", b"acknowledged-2")
    for _ in range(3):
        cluster.put_object("last", b"value")
    apply_faults(cluster, "stop", *OTHERS)  # A restart trims their logs, so HOLDER needs a snapshot.
    apply_faults(cluster, "restart", *OTHERS)
    cluster.put_object("last", b"value")
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_until_clean()

    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    (path,) = list_segments(cluster, HOLDER)
    content = path.read_bytes()
    zero_range(path, content.index(BATCH_MAGIC, content.index(b"acknowledged-1")), len(content))
    declare_others_lost(cluster)
    assert read_value(cluster, "first") == b"value"
    value = read_restored_value(cluster, "key")
    assert_promise(value.startswith(b"acknowledged"), value)


@pytest.mark.parametrize("moves_tail", [False, True])
def test_salvage_omits_a_truncated_put_that_garbage_collection_moved(start_cluster, moves_tail):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    keys = [f"key-{index}" for index in range(8)]
    with BulkClient(cluster, timeout_s=1) as client:
        assert all(client.put_object(key.encode(), b"acknowledged") == OK for key in keys)
        assert all(client.put_object(b"garbage", bytes(20_000)) == OK for _ in range(40))
        apply_monitor_faults(cluster, "pause")
        if not moves_tail:
            move_payload(cluster, b"acknowledged")
        apply_faults(cluster, "kill", *OTHERS)
        assert OK not in run_requests(lambda key: client.put_object(key.encode(), b"never committed"), keys, False)
    if moves_tail:
        move_payload(cluster, b"never committed")
    apply_faults(cluster, "kill", HOLDER)
    apply_monitor_faults(cluster, "resume")
    apply_faults(cluster, "restart", *OTHERS)
    for _ in range(20):  # No later record has the index of a truncated put.
        cluster.put_object("marker", b"value")
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_until_clean()
    assert all(read_value(cluster, key) == b"acknowledged" for key in keys)

    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    shutil.rmtree(cluster.directory / f"node-{HOLDER}/data/index")
    declare_others_lost(cluster)
    values = {key: read_value(cluster, key) for key in keys}
    assert_promise(set(values.values()) == {b"acknowledged"}, values)


@pytest.mark.parametrize("is_evicted", [False, True])
def test_salvage_omits_a_truncated_delete(start_cluster, is_evicted):
    cluster = start_cluster(
        nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES,
        eviction_delay_ms=2000 if is_evicted else 60_000
    )
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    with BulkClient(cluster, timeout_s=1) as client:
        assert client.put_object(b"victim", b"acknowledged") == OK
        apply_monitor_faults(cluster, "pause")
        apply_faults(cluster, "kill", *OTHERS)
        assert client.put_object(b"truncated", b"never committed") != OK
        assert client.delete_object(b"victim") != OK
    apply_faults(cluster, "kill", HOLDER)
    apply_monitor_faults(cluster, "resume")
    apply_faults(cluster, "restart", *OTHERS)
    for _ in range(10):
        cluster.put_object("marker", b"value")
        cluster.run("rm", "marker")
    cluster.wait_for_node(HOLDER, evicted=is_evicted)
    apply_faults(cluster, "fill-disk", *OTHERS)  # Raises the purge horizon without the usual delay.
    time.sleep(4)
    apply_faults(cluster, "heal", *OTHERS)
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_until_clean()
    assert read_value(cluster, "victim") == b"acknowledged"

    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    (path,) = list_segments(cluster, HOLDER)
    content = path.read_bytes()
    zero_range(path, content.index(BATCH_MAGIC, find_last_log_entry(content, b"victim")), len(content))
    declare_others_lost(cluster)
    value = read_value(cluster, "victim")
    assert_promise(value == b"acknowledged", (value, read_value(cluster, "truncated")))
