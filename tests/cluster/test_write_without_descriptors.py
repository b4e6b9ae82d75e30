"""A node that cannot open a file for a put must fail that put, and keep running."""

import os
import resource
from pathlib import Path

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise

PAYLOAD = os.urandom(3 << 20)


def test_node_outlives_a_put_without_free_descriptors(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    pid = cluster.get_pid("node-2")
    with BulkClient(cluster) as client:
        assert client.put_object(b"key", PAYLOAD) == 0  # This opens the connections.
        cluster.wait_until_clean()
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]))
        for _ in range(20):
            assert client.put_object(b"key", PAYLOAD) == 0
    assert_promise(Path(f"/proc/{pid}/exe").exists(), "node 2 has exited")
