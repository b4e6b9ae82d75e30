"""A start drops a journal segment that follows a torn one, but its removal fails with EIO."""

import concurrent.futures
import os
import struct

from cluster.bulk_client import BulkClient
from cluster.harness import run_kaskade, wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults
from promises.preload import compile_library
from promises.stores import list_segments

FAILING_REMOVE_SOURCE = """
#include <errno.h>
#include <string.h>
#include <unistd.h>
int remove(const char* path) {
  if (strstr(path, "/segments/")) return errno = EIO, -1;
  return unlink(path) == 0 ? 0 : errno == EISDIR ? rmdir(path) : -1;
}
"""
# A sync of a segment renames the file `armed` to `blocked`, and waits while that exists.
BLOCKING_SYNC_SOURCE = """
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
  char link[64], path[1024] = "";
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "/segments/") &&
      rename("DIRECTORY/armed", "DIRECTORY/blocked") == 0) {
    while (access("DIRECTORY/blocked", F_OK) == 0) usleep(1000);
  }
  return syscall(SYS_fdatasync, descriptor);
}
"""
BATCH_HEADER = struct.Struct("<8xQ8xIII4x")
UNSYNCED_VALUE = b"U" * 11_000


def list_batches(path):
    """Returns the end offset, first sequence and following sequence of each batch."""
    content, offset, batches = path.read_bytes(), 0, []
    while offset + BATCH_HEADER.size <= len(content):
        first_sequence, operation_count, payload_bytes, operation_bytes = BATCH_HEADER.unpack_from(content, offset)
        if first_sequence == 0:
            break
        offset += BATCH_HEADER.size + payload_bytes + operation_bytes
        batches.append((offset, first_sequence, first_sequence + operation_count))
    return batches


def tear_first_segment(cluster, primary, others, control_directory):
    """Emulates a power loss that keeps the unsynced batches of the second segment, but not those of the first."""
    armed_path, blocked_path = control_directory / "armed", control_directory / "blocked"
    synced_size = None
    with BulkClient(cluster, timeout_s=2) as client, concurrent.futures.ThreadPoolExecutor(16) as pool:
        wait_until(lambda: client.put_object(b"key", b"value") == OK, "the client reaches the primary")
        apply_monitor_faults(cluster, "pause")
        apply_faults(cluster, "kill", *others)
        path = list_segments(cluster, primary)[0]
        armed_path.touch()
        pool.submit(client.put_object, b"first", b"starts a sync")
        wait_until(blocked_path.exists, "the primary starts a sync")

        def has_second_segment():
            """Queues puts behind the blocked sync, which then completes. The sync of those puts stays blocked."""
            nonlocal synced_size
            synced_size = list_batches(path)[-1][0]
            list(pool.map(lambda _: client.put_object(os.urandom(4).hex().encode(), UNSYNCED_VALUE), range(16)))
            blocked_path.rename(armed_path)
            wait_until(blocked_path.exists, "the primary starts the next sync")
            return len(list_segments(cluster, primary)) > 1

        wait_until(has_second_segment, "the primary writes a second segment")
        apply_faults(cluster, "kill", primary)
    apply_monitor_faults(cluster, "resume")
    os.truncate(path, synced_size)


def test_a_dropped_segment_is_not_replayed(start_cluster, monkeypatch, tmp_path):
    """The defect shows only if the journal ends exactly before the first sequence of the dropped segment."""
    with monkeypatch.context() as patch:
        source = BLOCKING_SYNC_SOURCE.replace("DIRECTORY", str(tmp_path))
        patch.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "sync.so")))
        cluster = start_cluster(nodes=3, groups=1, capacity_bytes=2**27)
    cluster.wait_until_clean()
    node = cluster.run_json("locate", "key")["primary"]
    others = set(range(3)) - {node}
    tear_first_segment(cluster, node, others, tmp_path)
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
        wait_until(lambda: value in torn_path.read_bytes(), "the node appends the put to the torn segment")
    apply_faults(cluster, "kill", node)
    run_kaskade("cluster", "fault", cluster.directory, "restart", f"node:{node}", check=False)
    wait_until(lambda: has_exited() or is_clean(), "the node rejoins, or exits")
    assert_promise(not has_exited(), cluster.read_log(f"node-{node}").splitlines()[-1])
