"""A put from a pipe ends just after its group has moved, and a former voter restarts during the copy (P27, P44)."""

import os
from subprocess import PIPE

import pytest

from cluster.harness import TIMEOUT_S, wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.processes import kill_child
from promises.faults import apply_faults
from promises.markers import requires_rounds
from s3.test_slow_transfers import list_staged_files

MIB = 1 << 20
DATA = os.urandom(MIB) * 32
REASON = "only the former voter that is being read keeps the blob, and only until it restarts"


@requires_rounds
@pytest.mark.parametrize("has_crash", [False, pytest.param(True, marks=mark_known_issue(REASON, is_certain=False))])
def test_put_that_ends_after_a_drain_outlives_one_crash(start_cluster, has_crash):
    cluster = start_cluster(nodes=6, groups=1)
    voters = cluster.run_json("locate", "key")["voters"]

    def list_holders():
        return [node for node in voters if list(cluster.directory.glob(f"node-{node}/data/blobs/[0-9]*/*"))]

    put = cluster.start_command("put", "key", "-", "--timeout-s", 110, stdin=PIPE, stderr=PIPE)
    try:
        put.stdin.write(DATA)
        wait_until(lambda: sum(path.stat().st_size > 28 * MIB for path in list_staged_files(cluster)) >= 2, "staging")
        cluster.apply_fault("limit-link", "all", mbit_per_s=30)
        cluster.run("drain", *(f"node:{node}" for node in voters))
        cluster.wait_until_clean()
        put.stdin.close()
        wait_until(lambda: len(list_holders()) >= 2 or put.poll() is not None, "two former voters have the blob")
        wait_until(lambda: len(list_holders()) <= 1 or put.poll() is not None, "at most one has it")
        if has_crash:
            holders = list_holders()
            apply_faults(cluster, "kill", *holders[:1])
            apply_faults(cluster, "restart", *holders[:1])
        assert_promise(put.wait(timeout=TIMEOUT_S) == 0, put.stderr.read())
    finally:
        kill_child(put)
    cluster.apply_fault("heal", "all")
    assert cluster.get_object("key") == DATA
