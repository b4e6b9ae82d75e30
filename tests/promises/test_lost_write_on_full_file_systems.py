"""A group whose file systems another program has filled serves after a write has lost its only payload."""

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.mounts import create_cluster_on_ext4, fill_file_system, get_data_directory
from promises.faults import apply_faults
from promises.test_lost_write import PREVIOUS_VALUE, damage_uncommitted_put
from promises.test_salvaged_duplicate_indexes import move_primary

FITTING_SIZE = 150_000


@pytest.mark.long
@pytest.mark.parametrize("size", [
    FITTING_SIZE,
    pytest.param(len(PREVIOUS_VALUE), marks=mark_known_issue("the copy of the value exceeds the reserve file")),
])
def test_other_keys_are_readable_on_full_file_systems(size):
    holders = (1, 2)
    with create_cluster_on_ext4({node: 48 for node in holders}) as cluster:
        cluster.start(nodes=3, groups=1, primary=0)
        cluster.put_object("other", b"other value")
        cluster.put_object("key", PREVIOUS_VALUE[:size])
        cluster.put_object("large", PREVIOUS_VALUE)  # The reserve file grows with the store.
        cluster.wait_until_clean()
        move_primary(cluster, 0)
        wiped_node = damage_uncommitted_put(cluster)
        for node in holders:
            directory = get_data_directory(cluster, node)
            wait_until(lambda: fill_file_system(directory) and cluster.get_node_status(node)["full"], "a full disk")
        apply_faults(cluster, "restart", wiped_node)
        result = cluster.run("get", "other", "-", "--timeout-s", 20, check=False)
        assert_promise(result.stdout == b"other value", cluster.run("explain", 0).stdout)
