"""`declare-lost` does not give up a named node that answers, even if that node has not registered yet."""

import shutil
import signal
import socket

import pytest

from cluster import harness
from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.restores import start_three_nodes


def is_listening(host, port):
    with socket.socket() as connection:
        return connection.connect_ex((host, port)) == 0


@pytest.mark.parametrize(
    "is_registration_delayed, network_delay_ms",
    [(False, 0), (True, 0), (True, 150)],
    ids=["control", "starting", "slow_network"],
)
def test_declare_lost_fails_if_a_named_node_answers(is_registration_delayed, network_delay_ms):
    with Deployment() as cluster:
        cluster.create(group_count=1, node_count=3)
        with cluster.config_path.open("a") as config:
            config.write(f"\n[injection]\nnetwork_delay_ms = {network_delay_ms}\n")
        cluster.start_etcd()
        cluster.start_monitors()
        for node in range(3):
            cluster.start_node(node)
        cluster.wait_until_clean()
        cluster.put_object("key", b"old")
        cluster.stop_processes("node-2")
        cluster.put_object("key", b"acknowledged")
        cluster.stop_processes("node-0", "node-1", signal_number=signal.SIGKILL)
        shutil.rmtree(cluster.directory / "data-1")
        cluster.start_node(1)
        cluster.start_node(2)
        cluster.wait_for_node(1, up=True, generation=2)
        cluster.wait_for_node(2, up=True)
        cluster.wait_for_node(0, up=False)
        settings = cluster.config_path.read_text()
        config_path = cluster.directory / "node-0.toml"
        config_path.write_text(settings.replace(":900", ":970") if is_registration_delayed else settings)
        arguments = ("--id", 0, "--address", f"{cluster.host}:9100", "--rack", "r0", "--data", "data-0")
        cluster.start_process("node-0", harness.BINARY, "-c", config_path, "node", *arguments)
        wait_until(lambda: is_listening(cluster.host, 9100), "node 0 listens")
        if not is_registration_delayed:
            cluster.wait_for_node(0, up=True)
        result = cluster.run("declare-lost", "node:0", "--yes", "--timeout-s", 30, check=False)
        assert cluster.processes["node-0"].poll() is None
        cluster.stop_processes("node-0")
        cluster.start_node(0)
        cluster.wait_until_clean()
        value = cluster.get_object("key")
        assert_promise(result.returncode != 0 and value == b"acknowledged", (value, result.stderr))


def test_declare_lost_ignores_a_process_of_another_cluster():
    with Deployment() as cluster, Deployment() as other_cluster:
        start_three_nodes(cluster)
        cluster.stop_processes("node-0", signal_number=signal.SIGKILL)
        cluster.wait_for_node(0, up=False)
        other_cluster.create(group_count=1)
        other_cluster.host = cluster.host  # Its node gets the address of node 0, and keeps waiting for its monitors.
        other_cluster.start_node(0)
        wait_until(lambda: is_listening(cluster.host, 9100), "the other cluster's node listens")
        result = cluster.run("declare-lost", "node:0", "--yes", "--timeout-s", 30, check=False)
        assert other_cluster.processes["node-0"].poll() is None
        assert_promise(result.returncode == 0, result.stderr)
