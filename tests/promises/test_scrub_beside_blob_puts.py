"""P63: the scrub finds a damaged blob while the node stores other blobs."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.full_stores import wait_for_promise
from promises.clients import NativeClient
from promises.history import Outcome
from promises.preload import compile_library
from promises.test_blob_files import list_blob_files

# Each read of a file in DIRECTORY takes 50 ms, as on a busy hard disk.
SLOW_READ_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "DIRECTORY")) usleep(50000);
  return ((__typeof__(&pread))dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size, offset);
}
"""
INLINE_LIMIT = 128 * 2**10


@contextlib.contextmanager
def run_puts(cluster, size):
    """Overwrites one key up to 160 times a second during the `with` block."""
    stopped = threading.Event()

    def repeat_put():
        while not stopped.wait(0.025):
            assert client.put("load", f"value:{size}", None).outcome is Outcome.OK

    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client, ThreadPoolExecutor(4) as pool:
        results = [pool.submit(repeat_put) for _ in range(4)]
        try:
            yield
        finally:
            stopped.set()
        for result in results:
            result.result()


@pytest.mark.parametrize("put_size", [INLINE_LIMIT, INLINE_LIMIT + 1])
def test_scrub_repairs_a_blob_beside_puts(unstarted_cluster, monkeypatch, tmp_path, put_size):
    cluster = unstarted_cluster
    source = SLOW_READ_SOURCE.replace("DIRECTORY", f"{cluster.directory}/node-0/data/blobs/")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "slow_read.so")))
        cluster.start(nodes=3, racks=3, groups=1)
    for key in ("clip-0", "clip-1"):
        cluster.put_object(key, os.urandom(2_000_000))
    cluster.wait_until_clean()
    time.sleep(5)  # The followers apply the last put after the commit notice.
    damaged_path, deleted_path = list_blob_files(cluster, 0)
    intact_bytes = damaged_path.read_bytes()

    with run_puts(cluster, put_size):
        with damaged_path.open("r+b") as file:
            file.write(bytes(4096))
        deleted_path.unlink()  # The audit finds this, and starts a pass of the scrub.
        wait_for_promise(lambda: damaged_path.read_bytes() == intact_bytes, "the blob is still damaged", timeout_s=20)
