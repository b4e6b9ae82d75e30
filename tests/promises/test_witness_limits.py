"""Witnesses on full file systems, with a long history, and beside an upgrade."""

import contextlib
import errno
import time

import pytest

from cluster.deployment import MONITORS
from cluster.fault_deployment import FaultDeployment
from cluster.harness import wait_until
from cluster.mounts import mount_tmpfs
from cluster.releases import BINARIES, requires_release

MONITOR_DROP_DELAY_S = 2


def fill_file_system(directory):
    with (directory / "filler").open("ab", buffering=0) as filler, pytest.raises(OSError) as raised:
        while True:
            filler.write(bytes(2**20))
    assert raised.value.errno == errno.ENOSPC


def restart_site(deployment, fault):
    deployment.start_fault(fault, *deployment.list_servers())
    deployment.end_faults(*deployment.list_servers())


@pytest.mark.parametrize("takes_reserve", [False, True])
@pytest.mark.parametrize("release", ["new", pytest.param("upgraded", marks=requires_release)])
def test_site_restart_on_file_systems_that_another_program_has_filled(release, takes_reserve):
    """With `takes_reserve`, that program also takes the space that the nodes release."""
    with FaultDeployment() as deployment, contextlib.ExitStack() as stack:
        directories = [deployment.directory / f"data-{node}" for node in range(3)]
        for directory in directories:
            stack.enter_context(mount_tmpfs(directory, 200))
        if release == "upgraded":
            deployment.binaries = dict.fromkeys([*MONITORS, "node-0", "node-1", "node-2"], BINARIES["old"])
        deployment.start_cluster(3)
        deployment.put_object("key", b"value")
        if release == "upgraded":  # That release allocates the space for deletes after its first write.
            reserves = [directory / "reserve" for directory in directories]
            wait_until(lambda: all(path.exists() and path.stat().st_size for path in reserves), "the reserve files")
        for directory in directories:
            fill_file_system(directory)
        deployment.binaries = {}
        for name in deployment.list_servers()[1:]:
            deployment.start_fault("stop", name)
            for directory in directories if takes_reserve else []:
                fill_file_system(directory)
            deployment.end_faults(name)
            assert deployment.get_object("key") == b"value"
        wait_until(lambda: not deployment.run("throttle", "1GB", check=False).returncode, "an epoch", timeout_s=20)
        restart_site(deployment, "stop")
        assert deployment.run("get", "key", "-", "--timeout-s", 20).stdout == b"value"
        deployment.run("rm", "key")
        for directory in directories:
            (directory / "filler").unlink()
        wait_until(lambda: deployment.get_status()["cluster_version"] >= 2, "the cluster has witnesses", timeout_s=40)


@pytest.mark.parametrize("group_count", [12, pytest.param(12000, marks=pytest.mark.long)])
def test_restore_from_before_the_compactions_of_etcd_and_the_witness_files(group_count):
    with FaultDeployment() as deployment:
        deployment.start_cluster(4, group_count)
        deployment.save_control_plane("old")
        deployment.start_fault("kill", "node-1", "monitor-1")
        for rate in range(1, 600):
            deployment.run("throttle", f"{rate}GB")
        deployment.put_object("key", b"value")
        deployment.start_fault("power-loss", *deployment.list_servers())
        deployment.restore_backups("old", *MONITORS)
        deployment.restore_etcd("old")
        deployment.end_faults(*deployment.list_servers())
        deployment.assert_recovery()
        assert deployment.get_object("key") == b"value"
        deployment.restore_etcd(None)
        deployment.assert_recovery()


@requires_release
@pytest.mark.parametrize("node_count", [3, 6])
def test_upgrade_by_a_site_restart_without_one_node(node_count):
    with FaultDeployment() as deployment:
        deployment.binaries = dict.fromkeys([*MONITORS, *(f"node-{node}" for node in range(6))], BINARIES["old"])
        deployment.start_cluster(node_count)
        deployment.put_object("key", b"value")
        deployment.start_fault("stop", *reversed(deployment.list_servers()))
        deployment.binaries = {}
        deployment.end_faults(*deployment.list_servers()[:-1])
        assert deployment.run("get", "key", "-", "--timeout-s", 20).stdout == b"value"
        deployment.put_object("key", b"later")
        deployment.end_faults(*deployment.list_servers())
        deployment.assert_recovery()
        wait_until(lambda: deployment.get_status()["cluster_version"] == 2, "cluster version 2")
        restart_site(deployment, "power-loss")
        deployment.assert_recovery()
        assert deployment.get_object("key") == b"later"


def test_restart_of_a_node_soon_after_the_loss_of_a_machine_with_a_monitor():
    """One witness of three is certain, so only the running monitors can complete a quorum."""
    with FaultDeployment() as deployment:
        deployment.start_cluster(3)
        deployment.start_fault("power-loss", "monitor-0", "node-0")
        deployment.put_object("key", b"value")
        time.sleep(2 * MONITOR_DROP_DELAY_S)
        deployment.run("throttle", "1GB")
        deployment.start_fault("kill", "node-1")
        deployment.end_faults("node-1")
        assert deployment.run("get", "key", "-", "--timeout-s", 20).stdout == b"value"
