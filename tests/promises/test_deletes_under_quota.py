"""Deletes work under a quota, which makes writes fail although statvfs shows free space."""

import contextlib
import itertools
import os
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, run_requests
from cluster.full_stores import wait_for_promise
from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory, mount_tmpfs
from cluster.status_codes import OK
from promises.preload import compile_library

# The store treats ENOSPC like EDQUOT, so 100 GiB of false free space model a quota.
QUOTA_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/statvfs.h>
int statvfs(const char* path, struct statvfs* space) {
  int result = ((int (*)(const char*, struct statvfs*))dlsym(RTLD_NEXT, "statvfs"))(path, space);
  if (result != 0) return result;
  unsigned long block_count = (100UL << 30) / space->f_frsize;
  space->f_blocks += block_count, space->f_bfree += block_count, space->f_bavail += block_count;
  return 0;
}
"""
RETRY_TIME_S = 30


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_deletes_work_after_puts_were_retried_at_a_quota(unstarted_cluster, tmp_path, monkeypatch, has_trigger):
    cluster, payload = unstarted_cluster, os.urandom(32 << 10)
    with contextlib.ExitStack() as stack:
        for node in range(3):
            stack.enter_context(mount_tmpfs(get_data_directory(cluster, node), 64))
        with monkeypatch.context() as environment:
            if has_trigger:
                environment.setenv("LD_PRELOAD", str(compile_library(QUOTA_SOURCE, tmp_path / "quota.so")))
            cluster.start(nodes=3, groups=8)
        client = stack.enter_context(BulkClient(cluster, timeout_s=20))
        keys = (b"%06d" % index for index in itertools.count())
        stored_keys = run_requests(lambda key: client.put_object(key, payload), keys)[OK]
        deadline = time.monotonic() + RETRY_TIME_S
        while time.monotonic() < deadline:
            stored_keys += run_requests(lambda key: client.put_object(key, payload), keys).get(OK, [])
        time.sleep(3)
        results = run_requests(client.delete_object, stored_keys)
        assert_promise(set(results) == {OK}, count_codes(results))
        wait_for_promise(lambda: client.put_object(b"later", payload) == OK, "puts are refused after the deletes")
