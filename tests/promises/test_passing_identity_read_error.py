"""P1: a start does not advise erasing a store because of read errors that end during that start."""

import pytest

from cluster.harness import run_kaskade
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, assert_no_new_members
from promises.preload import compile_library

# The first FAILURE_COUNT reads of the identity and its backup fail.
FAILING_READ_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static int read_count;
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "/data/identity") && read_count++ < FAILURE_COUNT)
    return errno = EIO, -1;
  return ((__typeof__(&pread))dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size, offset);
}
"""


@pytest.mark.parametrize("failure_count", [8, 9, 1000])
def test_start_advises_no_erasure(start_cluster, monkeypatch, tmp_path, failure_count):
    """9 errors fail every attempt to read each of the three copies once."""
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"value")
    apply_faults(cluster, "kill", 0)
    cluster.wait_for_node(0, up=False)
    source = FAILING_READ_SOURCE.replace("FAILURE_COUNT", str(failure_count))
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "failing_read.so")))
        result = run_kaskade("cluster", "fault", cluster.directory, "restart", "node:0", check=False)
    message = cluster.read_log("node-0").splitlines()[-1]
    if result.returncode != 0:
        apply_faults(cluster, "restart", 0)
    cluster.wait_for_node(0, up=True)
    assert_no_new_members(cluster)  # The store is intact.
    assert_promise("erase" not in message, message)
