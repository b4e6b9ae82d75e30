"""P9: a client whose clock is wrong does not make a busy group drop the recent results of other clients."""

import os
import signal
import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.preload import compile_library
from promises.test_results_beside_blob_releases import (
    MAX_RESULT_COUNT,
    MIN_RETENTION_S,
    pause_put_before_its_retry,
    put_objects,
)

CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = ((int (*)(clockid_t, struct timespec*))dlsym(RTLD_NEXT, "clock_gettime"))(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= %d;
  return result;
}
"""


@pytest.mark.parametrize("clock_lag_s", [0, 15, -15])
def test_retry_succeeds_beside_a_client_whose_clock_is_wrong(start_cluster, request, tmp_path, clock_lag_s):
    library_path = compile_library(CLOCK_SOURCE % clock_lag_s, tmp_path / "clock.so")
    environment = os.environ | {"LD_PRELOAD": str(library_path)}
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    put = pause_put_before_its_retry(cluster, request)
    with BulkClient(cluster) as client:
        deadline = time.monotonic() + MIN_RETENTION_S
        put_objects(client, MAX_RESULT_COUNT // 8, 1)
        for _ in range(40):
            assert cluster.start_command("put", "key", os.devnull, env=environment).wait() == OK
        put_objects(client, MAX_RESULT_COUNT + 512, 1)
        assert cluster.start_command("put", "key", os.devnull, env=environment).wait() == OK
        if time.monotonic() > deadline:
            pytest.skip(f"the puts took over {MIN_RETENTION_S} s, so the group may drop earlier results")
    put.send_signal(signal.SIGCONT)
    assert_promise(put.wait() == OK, f"the retried put exited with code {put.returncode}")
