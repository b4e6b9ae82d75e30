"""Every program names the cause of a failed connection."""

import contextlib
import json
import re
import socket
import subprocess

import pytest

from cluster.harness import BINARY, DEFAULT_LOAD, run_kaskade, wait_until
from cluster.processes import kill_child

OTHER_KEY = "ab" * 32
CAUSES = {
    "wrong key": "the two sides have different",
    "wrong key and one monitor down": "the two sides have different",
    "other cluster": "another cluster",
    "refused": "Connection refused",
    "unresolvable": "cannot resolve",
    "silent": "no reply",
}


@pytest.fixture
def closed_address(shared):
    with socket.socket() as bound:
        bound.bind((shared.get_host(), 0))
        yield "{}:{}".format(*bound.getsockname())


@pytest.fixture
def write_config(shared, tmp_path, closed_address):
    """Returns a function that writes the cluster's configuration with one of the faults in CAUSES."""
    with socket.create_server((shared.get_host(), 0)) as silent:

        def write(fault):
            text = shared.config_path.read_text()
            monitors = json.loads(re.search(r"monitors = (\[.*?\])", text, re.DOTALL)[1])
            monitors = {
                "wrong key and one monitor down": [*monitors[:2], closed_address],
                "refused": [closed_address],
                "unresolvable": ["empty..label:7000"],  # The resolver rejects it without a query.
                "silent": ["{}:{}".format(*silent.getsockname())],
            }.get(fault, monitors)
            text = re.sub(r"monitors = \[.*?\]", f"monitors = {json.dumps(monitors)}", text, flags=re.DOTALL)
            if fault == "other cluster":
                text = text.replace('cluster_id = "', 'cluster_id = "other-')
            for key_file in shared.directory.glob("*.key"):
                (tmp_path / key_file.name).write_text(OTHER_KEY if "wrong key" in fault else key_file.read_text())
            (tmp_path / "kaskade.toml").write_text(text)
            return tmp_path / "kaskade.toml"

        yield write


def assert_failure(config_path, cause, *arguments):
    result = run_kaskade("-c", config_path, *arguments, check=False)
    assert result.returncode != 0 and cause in result.stderr.decode(), (arguments, result.stderr)


@pytest.mark.parametrize("fault", CAUSES)
def test_commands_name_the_cause(write_config, fault):
    config_path = write_config(fault)
    for command in (["head", "a"], ["status"]):
        assert_failure(config_path, CAUSES[fault], *command, "--timeout-s=1.5")


def test_gateway_and_bench_name_the_cause(write_config, tmp_path, closed_address):
    config_path = write_config("wrong key and one monitor down")
    run_kaskade("-c", config_path, "gateway-key")
    assert_failure(config_path, "different client keys", "gateway", "--listen", closed_address)
    (tmp_path / "workload.json").write_text(json.dumps({"load": {"duration_s": 1, **DEFAULT_LOAD}}))
    assert_failure(config_path, "the two sides have different", "bench", tmp_path / "workload.json")


@pytest.mark.parametrize("fault", ["refused", "unresolvable"])
def test_node_logs_the_cause(shared, write_config, tmp_path, fault):
    log_path = tmp_path / "log"
    command = [BINARY, "-c", write_config(fault), "node", "--id=99", "--rack=r", "--data", tmp_path / "data",
               f"--address={shared.get_host()}:10099"]
    with log_path.open("wb") as log, contextlib.ExitStack() as stack:
        stack.callback(kill_child, subprocess.Popen(command, stdout=log, stderr=log))
        wait_until(lambda: re.search(f"monitor 0 at .*{CAUSES[fault]}", log_path.read_text()), "the log line")


def test_nodes_that_reject_the_keys_are_named(start_cluster):
    cluster = start_cluster(nodes=3, groups=3)
    for name in ("client.key", "admin.key"):
        (cluster.directory / name).write_text(OTHER_KEY)
    cluster.apply_fault("kill", "monitor:0")
    wait_until(lambda: "no connection to monitor 0 at" in cluster.read_log("monitor-1"), "the log line")
    for index in range(3):
        if index > 0:
            cluster.apply_fault("kill", f"monitor:{index}")
        cluster.apply_fault("restart", f"monitor:{index}")
    cluster.wait_until_clean()
    for command in (["head", "a"], ["put", "a", "-"], ["ls"]):
        assert_failure(cluster.config_path, "different client keys", *command, "--timeout-s=1.5")
    assert b"different admin keys" in cluster.run("explain", 0).stdout
