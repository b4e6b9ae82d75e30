"""`restore-previous` does not replace an acknowledged value that is readable."""

import random

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, apply_monitor_faults, wait_for_awaited_nodes

NEW_VALUE = random.Random(1).randbytes(3_000_000)


@pytest.mark.parametrize("source_lacks_blob", [False, True])
def test_restore_previous_refuses_a_readable_key(start_cluster, source_lacks_blob):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"old")
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    primary, source, holder = sorted(row["voters"], key=lambda node: node != row["primary"])
    backup_paths = list(cluster.directory.glob("monitor-*/map-backup"))
    cluster.run("throttle", "50KB")  # Stands for a backlog of recovery.
    wait_until(lambda: all(b"127." in path.read_bytes() for path in backup_paths), "each backup lists the nodes")
    if source_lacks_blob:
        apply_faults(cluster, "fill-disk", source)
        cluster.wait_for_node(source, full=True)
    cluster.put_object("key", NEW_VALUE)
    cluster.apply_fault("power-loss", "all")
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", source, holder)
    cluster.wait_for_node(primary, up=False)
    wait_for_awaited_nodes(cluster, [primary])
    cluster.run("trust-disks", "--yes")

    assert cluster.get_object("key") == NEW_VALUE
    result = cluster.run("restore-previous", "key", check=False)
    assert_promise(cluster.get_object("key") == NEW_VALUE, f"restore-previous exited with {result.returncode}")
