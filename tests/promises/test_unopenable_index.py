"""P1: a run file that cannot be opened for a while does not cost its records."""

import os
import time

import pytest

from cluster.harness import run_kaskade, wait_until
from cluster.known_issues import assert_promise
from promises.markers import requires_rounds
from promises.preload import compile_library
from promises.stores import CAPACITY_BYTES, collect_segments

# Reads fail for each path in the file LIST_PATH. If FAILS_OPEN is 1, so does `open`.
FAILING_FILE_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
static int IsListed(const char* path) {
  FILE* file = strstr(path, ".run") ? fopen("LIST_PATH", "r") : NULL;
  if (file == NULL) return 0;
  int is_listed = 0;
  for (char line[4096]; fscanf(file, "%4095s", line) == 1;) is_listed |= strcmp(path, line) == 0;
  fclose(file);
  return is_listed;
}
static int IsFailing(int descriptor) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof(path) - 1) > 0 && IsListed(path);
}
int open(const char* path, int flags, int mode) {
  if (FAILS_OPEN && IsListed(path)) return errno = EIO, -1;
  return ((int (*)(const char*, int, ...))dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}
ssize_t preadv2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  if (IsFailing(descriptor)) return errno = EIO, -1;
  return ((__typeof__(&preadv2))dlsym(RTLD_NEXT, "preadv2"))(descriptor, vectors, count, offset, flags);
}
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (IsFailing(descriptor)) return errno = EIO, -1;
  return ((__typeof__(&pread))dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size, offset);
}
"""


@requires_rounds
@pytest.mark.parametrize("fails_open", [False, True])
def test_record_outlives_errors_of_the_run_files(start_cluster, monkeypatch, tmp_path, fails_open):
    list_path = tmp_path / "paths"
    source = FAILING_FILE_SOURCE.replace("LIST_PATH", str(list_path)).replace("FAILS_OPEN", str(int(fails_open)))
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "failing_file.so")))
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=CAPACITY_BYTES)
    data = os.urandom(200_000)
    cluster.put_object("key", data)
    for node in range(3):  # Only the index has the record of "key" afterwards.
        marker = os.urandom(100)
        cluster.put_object(f"marker-{node}", marker)
        cluster.wait_until_clean()
        collect_segments(cluster, node, marker)

    list_path.write_text("\n".join(str(path) for path in cluster.directory.glob("node-*/data/index/*.run")))
    for _ in range(5):  # Each node that reads its index restarts itself.
        cluster.run("ls", "--timeout-s", 2, check=False)
        time.sleep(1)
    list_path.unlink()

    def is_every_node_up():
        run_kaskade("cluster", "fault", cluster.directory, "restart", "all", check=False)
        return all(node["up"] for node in cluster.get_nodes().values())

    wait_until(is_every_node_up, "all nodes are up")
    if cluster.run("wait-clean", "--timeout-s", 20, check=False).returncode != 0:
        print(cluster.run("declare-lost", "--yes", check=False))
    result = cluster.run("get", "key", "-", "--timeout-s", 20, check=False)
    assert_promise(result.stdout == data, (result.returncode, result.stderr))
