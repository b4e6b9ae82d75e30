"""A node joins only if others reach its address."""

import socket
import subprocess

import pytest

from cluster.harness import BINARY, wait_until

UNSHARE = ("unshare", "--map-root-user", "--mount")


def test_a_node_that_resolves_its_name_differently_does_not_join(deployment):
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a mount namespace")
    (deployment.directory / "hosts").write_text(f"{deployment.host} localhost\n")
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))  # Where the other processes resolve the name; it refuses connections.
        port = closed_socket.getsockname()[1]
        deployment.start_process(
            *("node-6", *UNSHARE, "sh", "-c", 'mount --bind hosts /etc/hosts && exec "$@"', "sh", BINARY),
            *("-c", deployment.config_path, "node", "--id=6", f"--address=localhost:{port}"),
            *("--rack=r0", "--data=data-6"),
        )
        wait_until(lambda: "does not join" in deployment.read_log("node-6"), "the node reports the refusal")
        log = deployment.read_log("node-6")
        assert f"its address localhost:{port}" in log and f"127.0.0.1:{port}: Connection refused" in log
        assert 6 not in deployment.get_nodes() and deployment.processes["node-6"].poll() is None
        deployment.stop_processes("node-6")
    deployment.start_node(6)
    wait_until(lambda: deployment.get_nodes().get(6, {}).get("up"), "the node joins at a reachable address")
