"""A put from a pipe ends just after its group has moved, and the new voters need over 10 s to copy it (P44)."""

import os
from subprocess import PIPE

import pytest

from cluster.harness import TIMEOUT_S, wait_until
from cluster.known_issues import assert_promise
from cluster.processes import kill_child
from s3.test_slow_transfers import list_staged_files

MIB = 1 << 20
DATA = os.urandom(MIB) * 32


@pytest.mark.parametrize("is_link_slow", [False, True])
def test_put_that_ends_after_a_drain_succeeds(start_cluster, is_link_slow):
    cluster = start_cluster(nodes=6, groups=1)
    targets = [f"node:{node}" for node in cluster.run_json("locate", "key")["voters"]]
    put = cluster.start_command("put", "key", "-", "--timeout-s", 110, stdin=PIPE, stderr=PIPE)
    try:
        put.stdin.write(DATA)
        wait_until(lambda: sum(path.stat().st_size > 28 * MIB for path in list_staged_files(cluster)) >= 2, "staging")
        if is_link_slow:
            cluster.apply_fault("limit-link", "all", mbit_per_s=30)
        cluster.run("drain", *targets)
        cluster.wait_until_clean()
        error_output = put.communicate(timeout=TIMEOUT_S)[1]
        assert_promise(put.returncode == 0, error_output)
    finally:
        kill_child(put)
    cluster.apply_fault("heal", "all")
    assert cluster.get_object("key") == DATA
