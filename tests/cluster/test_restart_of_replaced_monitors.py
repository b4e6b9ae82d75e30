"""P1, P2: the monitors that replace two lost ones restart before the nodes boot, and then have backups."""

import pytest

from cluster.deployment import MONITORS
from cluster.harness import wait_until
from cluster.test_partial_partitions import PartitionedDeployment
from cluster.test_restore_beside_stale_monitor import (
    assert_get_returns_no_replaced_value,
    has_detected_the_restore,
    restore_to_the_epoch_of_the_cut,
)


@pytest.mark.parametrize("restarts_monitors", [False, True])
def test_a_get_after_a_restart_of_all_monitors_returns_no_replaced_value(network, restarts_monitors):
    with PartitionedDeployment() as deployment:
        snapshot_epoch = restore_to_the_epoch_of_the_cut(deployment, network)
        backup_paths = [deployment.directory / f"{name}.map" for name in MONITORS]

        def have_backups():
            return all(path.exists() and b"127." in path.read_bytes() for path in backup_paths)

        wait_until(lambda: have_backups() or has_detected_the_restore(deployment), "the backups")
        if restarts_monitors:
            deployment.stop_processes(*MONITORS)
            deployment.start_monitors()
        assert_get_returns_no_replaced_value(deployment, snapshot_epoch)
