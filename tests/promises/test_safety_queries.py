"""`safe-to-destroy` and `ok-to-stop` never succeed for nodes that a group needs."""

from promises.faults import apply_faults, apply_monitor_faults, copy_etcd_directories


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
    for path in cluster.directory.glob("monitor-*/map-backup"):
        path.unlink()
    apply_faults(cluster, "kill", 3, 4, 5)
    apply_monitor_faults(cluster, "restart")
    for action in ("kill", "restart"):
        apply_faults(cluster, action, 3, 4, 5)
        for command in ("safe-to-destroy", "ok-to-stop"):
            result = cluster.run(command, *new_holders, "--timeout-s", 2, check=False)
            assert result.returncode != 0, result.stdout
    cluster.wait_until_clean()
    for command in ("safe-to-destroy", "ok-to-stop"):
        cluster.run(command, *old_holders)
