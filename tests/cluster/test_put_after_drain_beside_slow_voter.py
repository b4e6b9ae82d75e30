"""A put from a pipe ends just after its group has moved, and only one former voter completes the blob (P27, P44)."""

import os
from subprocess import PIPE

import pytest

from cluster.harness import TIMEOUT_S, wait_until
from cluster.known_issues import assert_promise
from cluster.processes import kill_child
from promises.markers import requires_rounds
from s3.test_slow_transfers import list_staged_files

MIB = 1 << 20
DATA = os.urandom(MIB) * 32


@requires_rounds
@pytest.mark.parametrize("slow_count", [0, 2])
def test_put_that_ends_after_a_drain_succeeds_with_one_complete_holder(start_cluster, slow_count):
    cluster = start_cluster(nodes=6, groups=1)
    voters = cluster.run_json("locate", "key")["voters"]
    put = cluster.start_command("put", "key", "-", stdin=PIPE, stderr=PIPE)

    def list_holders():
        paths = [path for path in list_staged_files(cluster) if path.stat().st_size > 28 * MIB]
        return [node for node in voters if any(f"node-{node}" in path.parts for path in paths)]

    try:
        put.stdin.write(DATA)
        wait_until(lambda: len(list_holders()) >= 2, "staging")
        cluster.apply_fault("limit-link", "all", mbit_per_s=30)
        cluster.run("drain", *(f"node:{node}" for node in voters))
        cluster.wait_until_clean()
        for node in list_holders()[1:][:slow_count]:
            cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=12000)
        error_output = put.communicate(timeout=TIMEOUT_S)[1]
        assert_promise(put.returncode == 0, error_output)
    finally:
        kill_child(put)
    cluster.apply_fault("heal", "all")
    assert cluster.get_object("key") == DATA
