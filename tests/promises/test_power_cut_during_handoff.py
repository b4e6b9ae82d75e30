"""P56, P57: the power fails while a new term is only on the disk of its primary, and in no map backup."""

import time

from promises.faults import apply_monitor_faults, copy_etcd_directories
from promises.markers import requires_rounds

SLOW_NODES = (0, 2, 3, 5)  # All but one rack.


@requires_rounds
def test_restored_etcd_is_repaired(record_load):
    with record_load(nodes=6, groups=24) as (cluster, _):
        apply_monitor_faults(cluster, "kill")
        copy_etcd_directories(cluster, "data", "snapshot")
        apply_monitor_faults(cluster, "restart")
        cluster.run("throttle", "1GB")  # Commits an epoch that the snapshot lacks.
        time.sleep(2.5)  # The backups and the epoch marks lag by 1 s.
        for node in SLOW_NODES:
            cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=1500)
        cluster.run("drain", "node:0")
        time.sleep(0.3)  # The new primaries append to their logs.
        cluster.apply_fault("power-loss", "all")
        apply_monitor_faults(cluster, "kill")
        copy_etcd_directories(cluster, "snapshot", "data")
        cluster.apply_fault("restart", "all")
        cluster.wait_until_clean()
