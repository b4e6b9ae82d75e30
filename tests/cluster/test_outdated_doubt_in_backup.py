"""P4, P20: the doubt that a lost backup leaves about a node ends with that node's next boot."""

import time

import pytest

from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue

NODE_NAMES = [f"node-{node}" for node in range(3)]
REASON = "a backup's doubt about a node outlives a boot that its monitor has missed"


@pytest.mark.parametrize("misses_boot", [False, pytest.param(True, marks=mark_known_issue(REASON))])
def test_two_voters_serve_after_a_planned_stop(misses_boot):
    with Deployment() as deployment:
        deployment.create(group_count=1, node_count=3)
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(3):
            deployment.start_node(node)
        deployment.wait_until_clean()
        deployment.put_object("key", b"value")
        deployment.stop_processes("node-0", MONITORS[2])
        deployment.wait_for_node(0, up=False)
        backup_path = deployment.directory / f"{MONITORS[2]}.map"
        backup_path.unlink()
        deployment.start_monitor(2)
        wait_until(lambda: backup_path.exists() and b"127." in backup_path.read_bytes(), "the new backup")
        if misses_boot:
            deployment.stop_processes(MONITORS[2])
        deployment.start_node(0)
        deployment.wait_until_clean()
        time.sleep(3)  # Each running monitor hears each node.
        deployment.stop_processes(*(name for name in MONITORS if name in deployment.processes))
        deployment.stop_processes(*NODE_NAMES)
        deployment.start_monitors()
        deployment.wait_until_monitors_are_up()
        for node in (0, 2):
            deployment.start_node(node)
        result = deployment.run("get", "key", "-", "--timeout-s", 15, check=False)
        assert_promise(result.stdout == b"value", deployment.run("status").stdout.decode())
