"""P53: `declare-lost` while another program keeps the file system of one survivor full."""

import contextlib

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory, keep_file_systems_full, mount_tmpfs
from cluster.status_codes import OK
from promises.markers import requires_rounds

GROUP_COUNT = 32
FULL_NODE, LOST_NODES, STALE_NODE = 0, (1, 2), 4


def wait_for_eviction(cluster, node, group):
    roles = f"node {node}: voter", f"node {node}: primary"
    wait_until(
        lambda: not any(role.encode() in cluster.run("explain", group).stdout for role in roles),
        f"node {node} is no voter of group {group}",
    )


@requires_rounds
@pytest.mark.parametrize("is_full", [False, True])
def test_declare_lost_restarts_groups_beside_a_full_source(unstarted_cluster, is_full):
    cluster = unstarted_cluster
    with mount_tmpfs(get_data_directory(cluster, FULL_NODE), 64) as directory:
        cluster.start(nodes=5, racks=5, groups=GROUP_COUNT, eviction_delay_ms=500)
        keys = make_keys(2000, 1024)
        with BulkClient(cluster) as client:
            assert set(run_requests(lambda key: client.put_object(key, b"value"), keys)) == {OK}
        cluster.wait_until_clean()
        cluster.apply_fault("kill", f"node:{STALE_NODE}")
        for group in range(GROUP_COUNT):
            wait_for_eviction(cluster, STALE_NODE, group)
        with keep_file_systems_full([directory]) if is_full else contextlib.nullcontext():
            with BulkClient(cluster, timeout_s=3) as client:
                run_requests(client.delete_object, keys)  # They exceed the preallocated journal of FULL_NODE.
            for node in LOST_NODES:
                cluster.apply_fault("kill", f"node:{node}")
            cluster.apply_fault("restart", f"node:{STALE_NODE}")
            for node in range(5):
                cluster.wait_for_node(node, up=node not in LOST_NODES)
            selectors = [f"node:{node}" for node in LOST_NODES]
            result = cluster.run("declare-lost", *selectors, "--yes", "--timeout-s", 5, check=False)
        assert_promise(b"waits for its disk" not in result.stderr, result.stderr)
        assert result.returncode == 0, result.stderr
