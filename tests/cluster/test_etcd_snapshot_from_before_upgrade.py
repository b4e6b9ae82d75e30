"""An etcd snapshot from before the upgrade from 0.2.0 locks out no intact node."""

import signal
import time

import pytest

from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from cluster.restores import EPOCH_MARK_DELAY_S, start_three_nodes
from cluster.status_codes import OK
from cluster.test_start_before_mounts import start_site_before_mounts
from cluster.test_upgrade import get_cluster_version, upgrade_monitors


def save_backup(deployment):
    """Saves a snapshot of etcd, and returns the contents of the map backups."""
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    return {path: path.read_bytes() for path in deployment.directory.glob("monitor-*.map")}


def restore_backup(deployment, map_backups):
    for path in deployment.directory.glob("monitor-*.map"):
        path.unlink()
    for path, content in map_backups.items():
        path.write_bytes(content)
    deployment.replace_etcd(restores_snapshot=True)


@requires_release
@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_intact_nodes_boot_after_the_restore(select_release, has_trigger):
    """The control takes the backup after the upgrade."""
    with Deployment() as deployment:
        start_three_nodes(deployment, group_count=4)
        deployment.put_object("key", b"old")
        map_backups = save_backup(deployment)
        select_release("new")
        upgrade_monitors(deployment)
        deployment.run("maintenance", "off")
        for node in range(3):
            deployment.restart_node(node)
        wait_until(lambda: deployment.run("finish-upgrade", "--yes", check=False).returncode == OK, "finish-upgrade")
        wait_until(lambda: get_cluster_version(deployment) == 4, "cluster version 4")
        time.sleep(EPOCH_MARK_DELAY_S)  # The snapshot of the control must have the last epoch.
        if not has_trigger:
            map_backups = save_backup(deployment)
        deployment.put_object("key", b"new")
        deployment.stop_processes(*deployment.processes.keys() - {"etcd"}, signal_number=signal.SIGKILL)

        restore_backup(deployment, map_backups)
        start_site_before_mounts(deployment, late_nodes=(0, 1))
        result = deployment.run("get", "key", "-", "--timeout-s", 30, check=False)
        assert_promise(result.stdout == b"new", result)
