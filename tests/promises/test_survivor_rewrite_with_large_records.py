"""P18, P60: the rewrite of the survivors of 0244dab copies their records in the index only if space is ample."""

import contextlib
import os
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory, mount_tmpfs
from cluster.releases import requires_release, upgrade_monitors
from cluster.status_codes import OK
from promises.faults import apply_faults
from promises.markers import requires_rounds

pytestmark = requires_release

OBJECT_COUNT = 4000


@requires_rounds
@pytest.mark.parametrize("payload_size", [0, 16])
def test_upgrade_leaves_space_for_a_large_put(select_release, unstarted_cluster, payload_size):
    """An empty object has the same record, but no survivor."""
    cluster = unstarted_cluster
    with contextlib.ExitStack() as stack:
        for node in range(3):
            stack.enter_context(mount_tmpfs(get_data_directory(cluster, node), 128))
        cluster.start(nodes=3, racks=3, groups=4)
        with BulkClient(cluster) as client:
            keys_by_code = run_requests(
                lambda key: client.put_object(key, os.urandom(payload_size), os.urandom(8000)),
                make_keys(OBJECT_COUNT, 16),
                thread_count=2,
            )
        assert count_codes(keys_by_code) == {OK: OBJECT_COUNT}
        time.sleep(5)  # The next checkpoint removes the collected segments.
        upgrade_monitors(cluster, select_release)
        for node in range(3):
            apply_faults(cluster, "stop", node)
            apply_faults(cluster, "restart", node)
            cluster.wait_until_clean()
        assert all(node["load_percent"] == 100 for node in cluster.get_nodes().values())
        result = cluster.run("put", "large", "-", stdin=os.urandom(30 * 2**20), check=False)
        shares = [node["load_percent"] for node in cluster.get_nodes().values()]
        assert_promise(result.returncode == OK and shares == [100] * 3, (result, shares))
