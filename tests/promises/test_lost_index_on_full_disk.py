"""A node whose file system is nearly full loses its index files, and all objects are then deleted (P12, P18)."""

import pytest

from cluster.bulk_client import BulkClient
from cluster.full_stores import delete_objects, fill_cluster
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4
from promises.faults import apply_faults
from promises.markers import requires_rounds


@requires_rounds
@pytest.mark.parametrize("is_index_lost", [False, True])
def test_node_catches_up_once_all_objects_are_deleted(is_index_lost):
    with create_cluster_on_ext4({0: 32, 1: 32, 2: 32}) as cluster:
        cluster.start(nodes=3, groups=4)
        with BulkClient(cluster) as client:
            keys = fill_cluster(client, 1500, b"v" * 100)
            delete_objects(client, keys[::2])
            apply_faults(cluster, "kill", 0)
            if is_index_lost:
                for path in cluster.directory.glob("node-0/data/index/*.run"):
                    path.unlink()
            apply_faults(cluster, "restart", 0)
            delete_objects(client, keys[1::2])
        result = cluster.run("wait-clean", "--timeout-s", 40, check=False)
        assert_promise(result.returncode == 0, result.stderr)
