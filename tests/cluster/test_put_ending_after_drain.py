"""A put from a pipe ends just after its group has moved, and the new voters need over 10 s to copy it (P44)."""

import contextlib
import os
from subprocess import PIPE

import pytest

from cluster.harness import TIMEOUT_S, wait_until
from cluster.known_issues import assert_promise
from cluster.processes import kill_child
from promises.markers import requires_rounds
from s3.test_slow_transfers import list_staged_files

MIB = 1 << 20


@contextlib.contextmanager
def run_put_beyond_drain(cluster, size_mib, timeout_s, mbit_per_s):
    """Ends the input of a put once its voters are drained, runs the block, and asserts that the put succeeds."""
    data = os.urandom(MIB) * size_mib
    targets = [f"node:{node}" for node in cluster.run_json("locate", "key")["voters"]]
    put = cluster.start_command("put", "key", "-", "--timeout-s", timeout_s, stdin=PIPE, stderr=PIPE)
    try:
        put.stdin.write(data)
        min_size = len(data) - 4 * MIB
        wait_until(lambda: sum(path.stat().st_size > min_size for path in list_staged_files(cluster)) >= 2, "staging")
        if mbit_per_s is not None:
            cluster.apply_fault("limit-link", "all", mbit_per_s=mbit_per_s)
        cluster.run("drain", *targets)
        cluster.wait_until_clean()
        put.stdin.close()
        yield put
        assert_promise(put.wait(timeout=TIMEOUT_S) == 0, put.stderr.read())
    finally:
        kill_child(put)
    cluster.apply_fault("heal", "all")
    assert cluster.get_object("key") == data


@pytest.mark.parametrize("mbit_per_s", [None, pytest.param(30, marks=requires_rounds)])
def test_put_that_ends_after_a_drain_succeeds(start_cluster, mbit_per_s):
    with run_put_beyond_drain(start_cluster(nodes=6, groups=1), size_mib=64, timeout_s=60, mbit_per_s=mbit_per_s):
        pass
