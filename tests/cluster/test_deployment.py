"""Deploys a cluster as docs/operations.md says, and replaces its monitors."""

import json
import re
import signal

from cluster.deployment import Deployment
from cluster.harness import fetch_metrics, run_kaskade, wait_until


def test_init_creates_private_keys_and_overwrites_nothing(tmp_path):
    arguments = ("init", tmp_path, "--etcd", "http://127.0.0.1:2379", "--nodes", 100, "--json", "--monitors")
    assert b"monitors" in run_kaskade(*arguments, "no-port", check=False).stderr
    assert list(tmp_path.iterdir()) == []
    assert json.loads(run_kaskade(*arguments, "127.0.0.1:7000").stdout)["group_count"] == 1700
    keys = {path: path.read_bytes() for path in tmp_path.glob("*.key")}
    assert len(set(keys.values())) == 4 and all(path.stat().st_mode & 0o077 == 0 for path in keys)
    assert b"already exists" in run_kaskade(*arguments, "127.0.0.1:7000", check=False).stderr
    assert keys == {path: path.read_bytes() for path in tmp_path.glob("*.key")}
    refusal = run_kaskade("-c", tmp_path / "kaskade.toml", "monitor", "--index", 1, check=False)
    assert b"--index is 1, but the configuration has 1 monitors" in refusal.stderr


def test_status_names_the_cause_when_etcd_rejects_the_monitors():
    with Deployment() as deployment:
        deployment.create(group_count=24)
        lines = deployment.config_path.read_text().splitlines()
        deployment.config_path.write_text("\n".join(line for line in lines if "tls." not in line))
        deployment.start_etcd()
        deployment.start_monitor(0)

        def read_error():
            return deployment.run("status", "--timeout-s", 0.5, check=False).stdout

        alerts = re.compile(b"bad certificate|certificate required")  # Of etcd 3.4 and 3.5.
        wait_until(lambda: alerts.search(read_error()), "the TLS error reaches the operator")


def test_replace_each_monitor_at_a_new_address(deployment):
    with deployment.run_verified_load():
        for index in range(3):
            deployment.stop_processes(f"monitor-{index}", signal_number=signal.SIGKILL)
            (deployment.directory / f"monitor-{index}.map").unlink()
            if index == 0:
                deployment.config_path.write_text(deployment.config_path.read_text().replace(":9000", ":9010"))
            deployment.start_monitor(index)
            deployment.wait_until_monitors_are_up()
            deployment.restart_node(index)
        deployment.stop_processes("monitor-1", "monitor-2")
        deployment.restart_node(0)
        metrics = fetch_metrics(f"{deployment.host}:9050")
        assert "kaskade_monitor_leader 1" in metrics and 'kaskade_monitor_nodes{state="up"} 6' in metrics
