"""`safe-to-destroy` and `ok-to-stop` never succeed for nodes that a group needs."""

from promises.faults import apply_monitor_faults, copy_etcd_directories


def test_safety_queries_fail_while_etcd_has_lost_epochs(start_cluster):
    """In the snapshot's map, no group uses the nodes that hold every copy."""
    cluster = start_cluster(nodes=6, racks=3, groups=12)
    old_holders, new_holders = ("node:0", "node:1", "node:2"), ("node:3", "node:4", "node:5")
    cluster.run("drain", *new_holders)
    cluster.wait_until_clean()
    apply_monitor_faults(cluster, "kill")
    copy_etcd_directories(cluster, "data", "snapshot")
    apply_monitor_faults(cluster, "restart")
    cluster.run("add", *new_holders)
    cluster.run("drain", *old_holders)
    cluster.wait_until_clean()
    apply_monitor_faults(cluster, "kill")
    copy_etcd_directories(cluster, "snapshot", "data")
    apply_monitor_faults(cluster, "restart")
    cluster.wait_until_store_is_behind()
    for command in ("safe-to-destroy", "ok-to-stop"):
        result = cluster.run(command, *new_holders, "--timeout-s", 2, check=False)
        assert result.returncode != 0, result.stdout
    cluster.run("rebuild-map")
    cluster.wait_until_clean()
    for command in ("safe-to-destroy", "ok-to-stop"):
        cluster.run(command, *old_holders)
