"""A start drops a journal segment that follows a torn one, but its removal fails with EIO."""

import concurrent.futures
import os
import signal
import struct

from cluster.bulk_client import BulkClient
from cluster.harness import run_kaskade, wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults, send_signal
from promises.preload import compile_library
from promises.stores import list_segments, read_segments

FAILING_REMOVE_SOURCE = """
#include <errno.h>
#include <string.h>
#include <unistd.h>
int remove(const char* path) {
  if (strstr(path, "/segments/")) return errno = EIO, -1;
  return unlink(path) == 0 ? 0 : errno == EISDIR ? rmdir(path) : -1;
}
"""
BATCH_HEADER = struct.Struct("<8xQ8xIII4x")
UNSYNCED_VALUE = b"U" * 11_000


def list_batches(path):
    """Returns the offset, first sequence and following sequence of each batch."""
    content, offset, batches = path.read_bytes(), 0, []
    while offset + BATCH_HEADER.size <= len(content):
        first_sequence, operation_count, payload_bytes, operation_bytes = BATCH_HEADER.unpack_from(content, offset)
        if first_sequence == 0:
            break
        batches.append((offset, first_sequence, first_sequence + operation_count))
        offset += BATCH_HEADER.size + payload_bytes + operation_bytes
    return batches


def tear_first_segment(cluster, primary, others):
    """Emulates a power loss that keeps the unsynced batches of the second segment, but not those of the first."""
    with BulkClient(cluster, timeout_s=2) as client, concurrent.futures.ThreadPoolExecutor(16) as pool:
        wait_until(lambda: client.put_object(b"key", b"value") == OK, "the client reaches the primary")
        apply_monitor_faults(cluster, "pause")
        apply_faults(cluster, "kill", *others)
        cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=2000)
        pool.submit(client.put_object, b"first", b"starts a sync")

        def has_second_segment():
            pool.submit(client.put_object, os.urandom(4).hex().encode(), UNSYNCED_VALUE)
            return any(path.stat().st_size for path in list_segments(cluster, primary)[1:])

        wait_until(has_second_segment, "the primary writes a second segment")
        send_signal(cluster, signal.SIGKILL, primary)
        pool.shutdown(cancel_futures=True)
    apply_faults(cluster, "kill", primary)
    apply_faults(cluster, "heal", primary)
    apply_monitor_faults(cluster, "resume")
    path = list_segments(cluster, primary)[0]
    value_offset = path.read_bytes().index(UNSYNCED_VALUE)
    os.truncate(path, max(offset for offset, _, _ in list_batches(path) if offset < value_offset))


def test_a_dropped_segment_is_not_replayed(start_cluster, monkeypatch, tmp_path):
    """The defect shows only if the journal ends exactly before the first sequence of the dropped segment."""
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=2**27)
    cluster.wait_until_clean()
    node = cluster.run_json("locate", "key")["primary"]
    others = set(range(3)) - {node}
    tear_first_segment(cluster, node, others)
    torn_path, dropped_path = list_segments(cluster, node)[:2]
    dropped_sequence = list_batches(dropped_path)[0][1]
    apply_faults(cluster, "restart", *others)
    cluster.put_object("key", b"value")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(compile_library(FAILING_REMOVE_SOURCE, tmp_path / "remove.so")))
        run_kaskade("cluster", "fault", cluster.directory, "restart", f"node:{node}", check=False)

    def has_exited():
        return not cluster.is_running(f"node-{node}")

    def is_clean():
        return cluster.run("wait-clean", "--timeout-s", 1, check=False).returncode == 0

    wait_until(lambda: has_exited() or is_clean(), "the node rejoins, or refuses to start")
    while not has_exited() and (sequence := list_batches(torn_path)[-1][2]) < dropped_sequence:
        value = b"value after sequence %d" % sequence
        cluster.put_object("key", value)
        wait_until(lambda: value in read_segments(cluster, node), "the node appends the put")
    apply_faults(cluster, "kill", node)
    run_kaskade("cluster", "fault", cluster.directory, "restart", f"node:{node}", check=False)
    wait_until(lambda: has_exited() or is_clean(), "the node rejoins, or exits")
    assert_promise(not has_exited(), cluster.read_log(f"node-{node}").splitlines()[-1])
