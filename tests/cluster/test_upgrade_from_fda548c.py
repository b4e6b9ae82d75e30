"""The upgrade of CHANGELOG.md from commit fda548c, whose `kaskade` program KASKADE_FDA548C_BINARY names."""

import os
import signal
from pathlib import Path

import pytest

from cluster import harness
from cluster.deployment import Deployment
from cluster.known_issues import assert_promise
from cluster.releases import BINARIES

pytestmark = pytest.mark.skipif("KASKADE_FDA548C_BINARY" not in os.environ, reason="KASKADE_FDA548C_BINARY is not set")


def test_nodes_follow_the_map_while_one_upgraded_monitor_is_down(monkeypatch):
    binaries = BINARIES | {"fda548c": Path(os.environ["KASKADE_FDA548C_BINARY"])}
    monkeypatch.setattr(harness, "BINARY", binaries["fda548c"])
    with Deployment() as deployment:
        deployment.create(group_count=24, node_count=3)
        with deployment.config_path.open("a") as config:
            config.write("\n[injection]\nnetwork_delay_ms = 20\n")
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(3):
            deployment.start_node(node)
        deployment.wait_until_clean()

        monkeypatch.setattr(harness, "BINARY", binaries["new"])
        for index in range(3):
            deployment.stop_processes(f"monitor-{index}")
            deployment.start_monitor(index)
            deployment.wait_until_monitors_are_up()
        deployment.stop_processes("monitor-2", signal_number=signal.SIGKILL)
        for node in range(3):
            deployment.stop_processes(f"node-{node}")
            deployment.start_node(node)
            result = deployment.run("wait-clean", "--timeout-s=30", check=False)
            assert_promise(result.returncode == 0, result.stderr)
        for name in deployment.processes:
            assert_promise("unknown message type" not in deployment.read_log(name), f"{name} has closed a connection")
