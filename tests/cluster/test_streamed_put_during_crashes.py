"""The voters of a group crash one at a time while a streamed put waits for its input."""

import subprocess

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.markers import requires_rounds

MIB = 2**20
NODES = range(3)


def count_staged_bytes(cluster, node):
    return sum(path.stat().st_size for path in cluster.directory.glob(f"node-{node}/data/staging/*"))


@requires_rounds
@pytest.mark.parametrize("is_link_slow", [False, True])
def test_put_from_a_pipe_outlives_consecutive_crashes(start_cluster, is_link_slow):
    cluster = start_cluster(nodes=3, groups=1)
    data = bytes(range(256)) * (24 * MIB // 256)
    with cluster.start_command("put", "key", "-", stdin=subprocess.PIPE, stderr=subprocess.PIPE) as put:
        put.stdin.write(data[:12 * MIB])
        put.stdin.flush()
        wait_until(lambda: all(count_staged_bytes(cluster, node) >= 11 * MIB for node in NODES), "the bytes are staged")
        if is_link_slow:
            cluster.apply_fault("limit-link", "all", mbit_per_s=30)
        for node in NODES:
            cluster.apply_fault("kill", f"node:{node}")
            cluster.apply_fault("restart", f"node:{node}")
            cluster.wait_until_clean()
        error = put.communicate(data[12 * MIB:])[1]
    assert_promise(put.returncode == 0, error)
    assert cluster.get_object("key") == data
