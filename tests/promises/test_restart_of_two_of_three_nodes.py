"""After a graceful stop of a cluster of three nodes, two intact nodes serve without the third."""

import pytest

from cluster.deployment import MONITORS, Deployment
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from cluster.restores import start_nodes, start_three_nodes, stop_nodes
from cluster.test_start_before_mounts import boot_nodes


def assert_restarted_nodes_serve(restart_nodes, node_count):
    with Deployment() as deployment:
        start_three_nodes(deployment, group_count=16)
        deployment.put_object("key", b"value")
        deployment.wait_until_clean()
        stop_nodes(deployment, 0, 1, 2)
        deployment.stop_processes(*MONITORS)
        deployment.stop_processes("etcd")
        deployment.start_etcd()
        deployment.start_monitors()
        restart_nodes(deployment, range(node_count))
        result = deployment.run("get", "key", "-", "--timeout-s", 45, check=False)
        assert all(process.poll() is None for process in deployment.processes.values())
    assert_promise(result.stdout == b"value", result)


def test_two_intact_nodes_serve_after_a_graceful_stop():
    assert_restarted_nodes_serve(start_nodes, 2)


@pytest.mark.long
@parametrize_trigger(mark_known_issue("two rebooted witnesses of three may be a restored one and a stale one"))
def test_two_intact_nodes_serve_after_a_reboot(has_trigger):
    assert_restarted_nodes_serve(boot_nodes, 2 if has_trigger else 3)
