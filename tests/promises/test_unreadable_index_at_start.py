"""P1, P18: starts that cannot read a part of the index lose no write, and do not fill the disk."""

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import wait_for_promise
from cluster.harness import run_kaskade, wait_until
from cluster.known_issues import mark_known_issue
from cluster.mounts import get_data_directory
from cluster.status_codes import OK
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.preload import compile_library
from promises.test_former_members import assert_readable, put_objects

# Each line of RANGES_PATH has a path, and the begin and end offsets of a range whose reads fail.
FAILING_READ_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
static int IsFailing(int descriptor, size_t size, off_t offset) {
  char link[64], path[4096] = {0}, failing_path[4096];
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  FILE* file = readlink(link, path, sizeof(path) - 1) > 0 ? fopen("RANGES_PATH", "r") : NULL;
  if (file == NULL) return 0;
  int is_failing = 0;
  for (long begin, end; fscanf(file, "%4095s %ld %ld", failing_path, &begin, &end) == 3;)
    is_failing |= strcmp(path, failing_path) == 0 && offset < end && offset + size > begin;
  fclose(file);
  return is_failing;
}
ssize_t preadv2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  if (IsFailing(descriptor, vectors[0].iov_len, offset)) return errno = EIO, -1;
  return ((__typeof__(&preadv2))dlsym(RTLD_NEXT, "preadv2"))(descriptor, vectors, count, offset, flags);
}
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (IsFailing(descriptor, size, offset)) return errno = EIO, -1;
  return ((__typeof__(&pread))dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size, offset);
}
"""


def list_run_files(cluster, node):
    return sorted(get_data_directory(cluster, node).glob("index/*.run"))


def write_index(cluster):
    with BulkClient(cluster) as client:
        for batch in range(60):
            run_requests(lambda key: client.put_object(key, b"value"), make_keys(500, 1000, b"%d" % batch))
            if all(list_run_files(cluster, node) for node in range(3)):
                return
    raise AssertionError("a node has written no checkpoint")


def preload_bad_sectors(monkeypatch, tmp_path, cluster, offsets_by_node):
    """A twelfth of each run file, which exceeds its parity, is unreadable for later processes. Each offset is a
    fraction of the file's size. Returns the file whose removal ends the errors."""
    ranges_path = tmp_path / "ranges"
    with ranges_path.open("w") as file:
        for node, offset in offsets_by_node.items():
            for path in list_run_files(cluster, node):
                size = path.stat().st_size
                begin = int(size * offset) // 4096 * 4096
                print(path.resolve(), begin, begin + size // 12, file=file)
    source = FAILING_READ_SOURCE.replace("RANGES_PATH", str(ranges_path))
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "failing_read.so")))
    return ranges_path


def restart_stopped_processes(cluster, target):
    run_kaskade("cluster", "fault", cluster.directory, "restart", target, check=False)


def start_cluster_with_index(start_cluster):
    cluster = start_cluster(nodes=3, groups=16, capacity_bytes=2**30)
    write_index(cluster)
    cluster.wait_until_clean()
    return cluster


def leave_writes_on_two_stopped_nodes(cluster):
    """Returns objects in every group that nodes 0 and 1 hold, and node 2 lacks. Only node 2 runs."""
    apply_faults(cluster, "kill", 2)
    objects = {f"key-{index}": b"new value" for index in range(150)}
    with BulkClient(cluster) as client:
        assert all(client.put_object(key.encode(), data) == OK for key, data in objects.items())
    apply_faults(cluster, "kill", 0, 1)
    apply_faults(cluster, "restart", 2)  # It boots once another node answers as a witness.
    return objects


def assert_nodes_start(cluster, objects):
    def is_clean_after_restart():
        restart_stopped_processes(cluster, "all")
        return cluster.run("wait-clean", "--timeout-s", 3, check=False).returncode == 0

    wait_for_promise(is_clean_after_restart, "the nodes do not start")
    assert_readable(cluster, objects)


@requires_rounds
def test_refused_starts_keep_the_last_copies_and_accumulate_no_run_files(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster_with_index(start_cluster)
    objects = leave_writes_on_two_stopped_nodes(cluster)
    ranges_path = preload_bad_sectors(monkeypatch, tmp_path, cluster, {0: 0.6, 1: 0.6})
    file_counts = []
    for node in (0, 0, 0, 1):
        restart_stopped_processes(cluster, f"node:{node}")
        wait_until(lambda node=node: not cluster.is_running(f"node-{node}"), "the start fails")
        assert "may hold the last copy of a write" in cluster.read_log(f"node-{node}")
        file_counts.append(len(list_run_files(cluster, 0)))
    assert len(set(file_counts)) == 1
    ranges_path.unlink()
    assert_nodes_start(cluster, objects)


@requires_rounds
def test_nodes_with_bad_index_sectors_start_beside_a_current_voter(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster_with_index(start_cluster)
    objects = put_objects(cluster, 20, 100)
    apply_faults(cluster, "kill", 0, 1)
    preload_bad_sectors(monkeypatch, tmp_path, cluster, {0: 0.6, 1: 0.6})
    assert_nodes_start(cluster, objects)


@requires_rounds
def test_nodes_with_bad_index_sectors_start_after_a_power_cut(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster_with_index(start_cluster)
    objects = put_objects(cluster, 20, 100)
    cluster.apply_fault("power-loss", "all")
    preload_bad_sectors(monkeypatch, tmp_path, cluster, {0: 0.6, 1: 0.6})
    assert_nodes_start(cluster, objects)


@requires_rounds
@mark_known_issue("each node waits for the other's copy of its damaged groups", is_certain=False)
def test_nodes_with_different_damaged_groups_start_beside_a_stale_voter(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster_with_index(start_cluster)
    objects = leave_writes_on_two_stopped_nodes(cluster)
    preload_bad_sectors(monkeypatch, tmp_path, cluster, {0: 0.15, 1: 0.6})
    assert_nodes_start(cluster, objects)


@requires_rounds
def test_node_with_bad_index_sectors_starts_beside_monitors_without_backups(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster_with_index(start_cluster)
    objects = put_objects(cluster, 20, 100)
    cluster.apply_fault("power-loss", "all")
    for path in cluster.directory.glob("monitor-*/map-backup"):
        path.unlink()
    preload_bad_sectors(monkeypatch, tmp_path, cluster, {0: 0.6})
    assert_nodes_start(cluster, objects)
