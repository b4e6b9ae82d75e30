"""Deploys a cluster as docs/operations.md says, on an etcd with client certificates, and loses monitors and etcd."""

import json
import os
import random
import shutil
import signal
import subprocess
import urllib.request

import pytest

from cluster.harness import BINARY, Cluster, run_kaskade, wait_until

NODE_COUNT = 6
EPOCH_GAP = 1_000_000


class Deployment(Cluster):
    """Three monitors, a one-member etcd and some nodes, each started by its own command."""

    def __init__(self):
        super().__init__()
        self.host = ".".join(["127", *(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))])
        self.etcd_url = f"https://{self.host}:9379"
        self.processes = {}

    def __exit__(self, *exception):
        self.stop_processes(*self.processes, signal_number=signal.SIGKILL)
        super().__exit__(*exception)

    def start_process(self, name, *command):
        (self.directory / name).mkdir(exist_ok=True)
        with (self.directory / name / "log").open("ab") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, cwd=self.directory)

    def stop_processes(self, *names, signal_number=signal.SIGTERM):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes.pop(name).wait()

    def run_tool(self, command):
        environment = {"PATH": os.environ["PATH"], "ETCDCTL_API": "3"}
        return subprocess.run(command.split(), cwd=self.directory, env=environment, check=True, capture_output=True)

    def run_etcdctl(self, arguments):
        self.run_tool(f"etcdctl --endpoints={self.etcd_url} --cacert=ca.pem --cert=tls.pem --key=tls.key {arguments}")

    def create(self, group_count):
        request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
        self.run_tool(f"{request} -subj /CN=ca -keyout ca.key -out ca.pem")
        self.run_tool(
            f"{request} -subj /CN=etcd -keyout tls.key -out tls.pem -CA ca.pem -CAkey ca.key"
            f" -addext subjectAltName=IP:{self.host} -addext basicConstraints=CA:FALSE"
        )
        monitors = ",".join(f"{self.host}:{9000 + index}" for index in range(3))
        tls_files = {"ca": "ca.pem", "certificate": "tls.pem", "key": "tls.key"}
        run_kaskade(
            *("init", self.directory, "--monitors", monitors, "--etcd", self.etcd_url),
            *("--nodes", NODE_COUNT, "--groups", group_count),
            *(f"--etcd-{kind}-file={self.directory / name}" for kind, name in tls_files.items()),
        )

    def start_etcd(self):
        self.start_process(
            *("etcd", "etcd", "--data-dir=etcd/data", f"--listen-peer-urls=http://{self.host}:9380"),
            *(f"--listen-client-urls={self.etcd_url}", f"--advertise-client-urls={self.etcd_url}"),
            *(f"--initial-advertise-peer-urls=http://{self.host}:9380", self.get_etcd_members()),
            *("--client-cert-auth", "--trusted-ca-file=ca.pem", "--cert-file=tls.pem", "--key-file=tls.key"),
            *("--heartbeat-interval=20", "--election-timeout=200", "--pre-vote"),
        )

    def get_etcd_members(self):
        return f"--initial-cluster=default=http://{self.host}:9380"

    def replace_etcd(self, restores_snapshot):
        self.stop_processes("etcd", signal_number=signal.SIGKILL)
        shutil.rmtree(self.directory / "etcd/data")
        if restores_snapshot:
            self.run_tool(
                f"etcdctl snapshot restore etcd.snapshot --data-dir=etcd/data {self.get_etcd_members()}"
                f" --initial-advertise-peer-urls=http://{self.host}:9380"
            )
        self.start_etcd()

    def start_monitor(self, index):
        arguments = ("--index", index, "--metrics-address", f"{self.host}:{9050 + index}")
        self.start_process(f"monitor-{index}", BINARY, "-c", self.config_path, "monitor", *arguments)

    def start_node(self, node):
        arguments = ("--id", node, "--address", f"{self.host}:{9100 + node}", "--rack", f"r{node % 3}")
        self.start_process(f"node-{node}", BINARY, "-c", self.config_path, "node", *arguments, "--data", f"data-{node}")

    def start_servers(self):
        for index in range(3):
            self.start_monitor(index)
        for node in range(NODE_COUNT):
            self.start_node(node)

    def restart_node(self, node):
        self.stop_processes(f"node-{node}")
        self.start_node(node)
        self.wait_until_clean()

    def drain_after_a_snapshot(self):
        """Makes etcd.snapshot old: the voters and terms in it no longer hold. Returns the newest epoch."""
        self.run_etcdctl("snapshot save etcd.snapshot")
        self.run("drain", "node:0")
        return self.run_json("wait-clean")["epoch"]

    def wait_until_store_is_behind(self):
        wait_until(lambda: self.run_json("status")["map_store"] == "behind", "the monitors notice the lost epochs")


MONITORS = [f"monitor-{index}" for index in range(3)]
NODES = [f"node-{node}" for node in range(NODE_COUNT)]


@pytest.fixture
def deployment():
    with Deployment() as new_deployment:
        new_deployment.create(group_count=24)
        new_deployment.start_etcd()
        new_deployment.start_servers()
        new_deployment.wait_until_clean()
        yield new_deployment


def test_init_creates_private_keys_and_overwrites_nothing(tmp_path):
    arguments = ("init", tmp_path, "--etcd", "http://127.0.0.1:2379", "--nodes", 100, "--json", "--monitors")
    assert b"monitors" in run_kaskade(*arguments, "no-port", check=False).stderr
    assert list(tmp_path.iterdir()) == []
    assert json.loads(run_kaskade(*arguments, "127.0.0.1:7000").stdout)["group_count"] == 1700
    keys = {path: path.read_bytes() for path in tmp_path.glob("*.key")}
    assert len(set(keys.values())) == 3 and all(path.stat().st_mode & 0o077 == 0 for path in keys)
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
            return deployment.run("status", "--timeout-s", 0.5, check=False).stderr

        wait_until(lambda: b"bad certificate" in read_error(), "the TLS error reaches the operator")


def test_replace_each_monitor_at_a_new_address(deployment):
    with deployment.run_verified_load():
        for index in range(3):
            deployment.stop_processes(f"monitor-{index}", signal_number=signal.SIGKILL)
            (deployment.directory / f"monitor-{index}.map").unlink()
            if index == 0:
                deployment.config_path.write_text(deployment.config_path.read_text().replace(":9000", ":9010"))
            deployment.start_monitor(index)
            wait_until(lambda: all(monitor["up"] for monitor in deployment.run_json("status")["monitors"]), "all up")
            deployment.restart_node(index)
        deployment.stop_processes("monitor-1", "monitor-2")
        deployment.restart_node(0)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        metrics = opener.open(f"http://{deployment.host}:9050/metrics").read().decode()
        assert "kaskade_monitor_leader 1" in metrics and 'kaskade_monitor_nodes{state="up"} 6' in metrics


@pytest.mark.parametrize("restores_snapshot", [False, True], ids=["empty_etcd", "old_snapshot"])
@pytest.mark.parametrize("loses_monitors", [False, True], ids=["monitors_survive", "monitors_are_lost"])
def test_rebuild_the_map_while_the_nodes_serve(deployment, restores_snapshot, loses_monitors):
    with deployment.run_verified_load():
        epoch = deployment.drain_after_a_snapshot()
        if loses_monitors:
            deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
        deployment.replace_etcd(restores_snapshot)
        for index in range(3 if loses_monitors else 0):
            (deployment.directory / f"monitor-{index}.map").unlink()
            deployment.start_monitor(index)
        deployment.wait_until_store_is_behind()
        assert deployment.run("maintenance", "on", "--timeout-s", 0.5, check=False).returncode != 0

        assert deployment.run_json("rebuild-map")["epoch"] >= epoch + EPOCH_GAP
        deployment.wait_until_clean()
        for group in range(24):
            row = deployment.run_json("explain", group)
            assert row["term"] >= epoch + EPOCH_GAP and 0 not in row["voters"]
        deployment.restart_node(1)
        assert {node["generation"] for node in deployment.run_json("status")["nodes"]} == {1}


@pytest.mark.parametrize("restores_snapshot", [False, True], ids=["empty_etcd", "old_snapshot"])
def test_rebuild_the_map_of_a_stopped_cluster_from_the_backups(deployment, restores_snapshot):
    deployment.drain_after_a_snapshot()
    objects = {f"clip-{index}": os.urandom(1000) for index in range(30)}
    for key, data in objects.items():
        deployment.put_object(key, data)
    deployment.stop_processes(*NODES)
    deployment.stop_processes(*MONITORS)
    deployment.replace_etcd(restores_snapshot)
    deployment.start_servers()
    deployment.wait_until_store_is_behind()
    deployment.run("rebuild-map")
    deployment.wait_until_clean()
    assert {key: deployment.get_object(key) for key in objects} == objects


@pytest.mark.parametrize("source", ["old_backups", "old_snapshot"])
def test_rebuild_the_map_from_one_that_lacks_voter_changes(deployment, source):
    """The groups move to nodes 1, 6 and 8 and take writes there. The map that survives knows neither 6 nor 8."""
    keys = [f"clip-{index}" for index in range(60)]
    for key in keys:
        deployment.put_object(key, b"old")
    deployment.stop_processes(*MONITORS)
    backups = {path: path.read_bytes() for path in deployment.directory.glob("monitor-*.map")}
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    for index in range(3):
        deployment.start_monitor(index)
    for node in (6, 8):
        deployment.start_node(node)
    wait_until(lambda: sum(node["in"] for node in deployment.run_json("status")["nodes"]) == 8, "2 nodes join")
    for node in (0, 2, 3, 4, 5):
        deployment.run("drain", f"node:{node}")
    deployment.wait_until_clean()
    for key in keys:
        deployment.put_object(key, key.encode())

    deployment.stop_processes(*MONITORS, *NODES, "node-6", "node-8", signal_number=signal.SIGKILL)
    deployment.replace_etcd(restores_snapshot=source == "old_snapshot")
    for path, contents in backups.items():
        path.write_bytes(contents) if source == "old_backups" else path.unlink()
    deployment.start_servers()
    deployment.wait_until_store_is_behind()
    assert deployment.run("rebuild-map", "--timeout-s", 4, check=False).returncode != 0
    for node in (6, 8):
        deployment.start_node(node)
    deployment.run("rebuild-map")
    deployment.wait_until_clean()
    assert [deployment.get_object(key).decode() for key in keys] == keys
