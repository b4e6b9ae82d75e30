"""P28: a disk that was absent at `trust-disks` may hold the last copy of a put, and has never reported that."""

import pytest

from cluster.harness import wait_until
from cluster.status_codes import CONDITION_FAILED
from promises.faults import apply_faults, wait_for_awaited_nodes
from promises.test_unmounted_voter import cut_power_after_put, mount_disk


@pytest.mark.parametrize("stops_node", [False, True])
def test_safe_to_destroy_refuses_the_awaited_disk_until_it_is_compared(start_cluster, stops_node):
    cluster = start_cluster(groups=1, index_servers=0)
    holder = cut_power_after_put(cluster, rolls_back=True)
    wait_for_awaited_nodes(cluster, [holder])
    cluster.run("trust-disks", "--yes")
    cluster.run("drain", f"node:{holder}")
    cluster.wait_until_clean()
    if stops_node:
        apply_faults(cluster, "stop", holder)
        cluster.wait_for_node(holder, up=False)
    result = cluster.run("remove" if stops_node else "safe-to-destroy", f"node:{holder}", check=False)
    assert result.returncode == CONDITION_FAILED and b"yet to compare" in result.stderr, result

    mount_disk(cluster, holder)
    wait_until(lambda: b"key " in cluster.run("quarantine", "list").stdout, "the put is quarantined")
    cluster.run("quarantine", "restore", "key")
    wait_until(lambda: cluster.run("safe-to-destroy", f"node:{holder}", check=False).returncode == 0, "the approval")
