"""The time until an absent node is marked down, or a change is streamed, does not depend on the nodes' IDs."""

import select
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import harness
from cluster.deployment import Deployment
from cluster.known_issues import assert_promise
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
@pytest.mark.parametrize("first_id", [0, 60_001])
def test_site_that_restarts_without_one_node_serves_reads(first_id):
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


@pytest.mark.long
def test_change_stream_polls_by_the_number_of_nodes():
    """An interval that followed the highest ID would be 12 s."""
    with Deployment() as deployment:
        deployment.create(group_count=16, node_count=3)
        deployment.start_etcd()
        start_servers(deployment, (0, 1, 60_002))
        deployment.wait_until_clean()
        deployment.put_object("first", b"value")
        command = (harness.BINARY, "-c", deployment.config_path, "changes", "--follow")
        with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as consumer:
            try:
                assert consumer.stdout.readline() == b"put first\n"
                for key in KEYS[:3]:
                    deployment.put_object(key, b"value")
                    assert_promise(select.select([consumer.stdout], [], [], 8)[0], f"no line for {key} within 8 s")
                    assert consumer.stdout.readline() == f"put {key}\n".encode()
            finally:
                consumer.kill()
