"""The time until an absent node is marked down does not depend on the nodes' IDs."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import harness
from cluster.deployment import Deployment
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from cluster.status_codes import OK

NODE_COUNT = 9
KEYS = [f"key-{index}" for index in range(40)]


def start_servers(deployment, nodes):
    deployment.start_monitors()
    for offset, node in enumerate(nodes):
        options = ("--id", node, "--address", f"{deployment.host}:{9100 + offset}", "--rack", f"r{node % 3}")
        command = (harness.BINARY, "-c", deployment.config_path, "node", *options, "--data", f"data-{node}")
        deployment.start_process(f"node-{node}", *command)


@pytest.mark.long
@parametrize_trigger(mark_known_issue("the search for a second reporter visits unused IDs", is_certain=False))
def test_site_that_restarts_without_one_node_serves_reads(has_trigger):
    first_id = 60_001 if has_trigger else 0
    nodes = range(first_id, first_id + NODE_COUNT)
    with Deployment() as deployment:
        deployment.create(group_count=64, node_count=NODE_COUNT)
        deployment.start_etcd()
        start_servers(deployment, nodes)
        deployment.wait_until_clean()
        for key in KEYS:
            deployment.put_object(key, b"value")
        deployment.stop_processes(*deployment.processes.keys() - {"etcd"}, signal_number=signal.SIGKILL)
        start_servers(deployment, nodes[:-1])
        with ThreadPoolExecutor(len(KEYS)) as pool:
            gets = list(pool.map(lambda key: deployment.run("get", key, "-", "--timeout-s", 15, check=False), KEYS))
        assert all(process.poll() is None for process in deployment.processes.values())
    assert_promise({get.returncode for get in gets} == {OK}, {get.stderr for get in gets})
