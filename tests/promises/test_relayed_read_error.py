"""P25: a read error that passes is no loss, also on a former member whose payloads the primary relays."""

import threading
import time

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults
from promises.preload import compile_library
from promises.test_former_members import leave_payloads_on_former_member, put_objects

# While the file TRIGGER exists, a read of a path with PATH_PART fails, if it is of READ_SIZE bytes or that is 0.
FAILING_READ_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
static int IsFailing(int descriptor, size_t size) {
  if (READ_SIZE != 0 && size != READ_SIZE) return 0;
  char link[64], path[4096] = {0};
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  return access("TRIGGER", F_OK) == 0 && readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "PATH_PART");
}
ssize_t preadv2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  if (IsFailing(descriptor, vectors[0].iov_len)) return errno = EIO, -1;
  return ((__typeof__(&preadv2))dlsym(RTLD_NEXT, "preadv2"))(descriptor, vectors, count, offset, flags);
}
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (IsFailing(descriptor, size)) return errno = EIO, -1;
  return ((__typeof__(&pread))dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size, offset);
}
"""


def preload_failing_read(monkeypatch, tmp_path, directory_name, read_size=0, file_name=""):
    """Returns the path of the file TRIGGER for the processes that start from now on."""
    trigger_path = tmp_path / "trigger"
    source = FAILING_READ_SOURCE.replace("PATH_PART", f"/{directory_name}/{file_name}")
    source = source.replace("READ_SIZE", str(read_size)).replace("TRIGGER", str(trigger_path))
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "failing_read.so")))
    return trigger_path


def assert_get_outlives_read_errors(cluster, trigger_path, key, data):
    trigger_path.touch()
    timer = threading.Timer(10, trigger_path.unlink)
    time.sleep(2)  # The nodes close the blob files that they have just read.
    timer.start()
    result = cluster.run("get", key, "-", "--timeout-s", 40, check=False)
    timer.join()
    wait_until(lambda: cluster.run("get", key, "-", check=False).stdout == data, "the read error passes")
    assert_promise(result.stdout == data, (result.returncode, result.stderr))


@pytest.mark.parametrize("is_relayed", [False, True])
def test_get_waits_for_a_holder_whose_reads_fail(start_cluster, monkeypatch, tmp_path, is_relayed):
    trigger_path = preload_failing_read(monkeypatch, tmp_path, "blobs")
    cluster = start_cluster(groups=1)
    [(key, data)] = put_objects(cluster, 1, 2_000_000).items()
    if is_relayed:
        leave_payloads_on_former_member(cluster)
    assert cluster.get_object(key) == data
    assert_get_outlives_read_errors(cluster, trigger_path, key, data)


def test_get_of_a_small_object_waits_while_all_reads_fail(start_cluster, monkeypatch, tmp_path):
    trigger_path = preload_failing_read(monkeypatch, tmp_path, "segments")
    cluster = start_cluster(nodes=3, groups=1)
    [(key, data)] = put_objects(cluster, 1, 100_000).items()
    for _ in range(2):  # After the second restart no log and no cache has the payload.
        apply_faults(cluster, "stop", 0, 1, 2)
        cluster.apply_fault("restart", "all")
        cluster.wait_until_clean()
    assert_get_outlives_read_errors(cluster, trigger_path, key, data)
