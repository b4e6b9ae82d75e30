"""Witnesses that have started once without their disks form a quorum after they have returned with them."""

import shutil
import signal
import time

import pytest

from cluster.deployment import Deployment
from cluster.known_issues import assert_promise
from cluster.restores import start_three_nodes, stop_nodes


def boot_nodes(deployment, nodes):
    """After a reboot of their machines, the nodes find no proof file."""
    for node in nodes:
        deployment.start_node(node, "--proof-file", deployment.directory / f"proof-{node}-{time.monotonic_ns()}")


def start_site_before_mounts(deployment, late_nodes):
    """Starts the monitors, and `late_nodes` on empty directories. Then starts all three nodes on their own data."""
    directory = deployment.directory
    for node in late_nodes:
        (directory / f"data-{node}").rename(directory / f"unmounted-{node}")
    deployment.start_monitors()
    boot_nodes(deployment, late_nodes)
    time.sleep(8)
    stop_nodes(deployment, *late_nodes)
    for node in late_nodes:
        shutil.rmtree(directory / f"data-{node}")
        (directory / f"unmounted-{node}").rename(directory / f"data-{node}")
    boot_nodes(deployment, range(3))


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_intact_nodes_boot_after_a_start_without_their_disks(has_trigger):
    with Deployment() as deployment:
        start_three_nodes(deployment, group_count=4)
        deployment.put_object("key", b"value")
        for _ in range(4 if has_trigger else 1):
            deployment.wait_until_clean()
            deployment.stop_processes(*deployment.processes.keys() - {"etcd"}, signal_number=signal.SIGKILL)
            start_site_before_mounts(deployment, late_nodes=(0, 1) if has_trigger else ())
            result = deployment.run("get", "key", "-", "--timeout-s", 30, check=False)
            assert all(process.poll() is None for process in deployment.processes.values())
            assert_promise(result.stdout == b"value", result)
