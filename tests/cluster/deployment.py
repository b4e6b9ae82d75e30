"""A cluster that is deployed as docs/operations.md says, on an etcd with client certificates."""

import os
import random
import shutil
import signal
import subprocess

from cluster import harness
from cluster.harness import Cluster, run_kaskade, wait_until

INITIAL_NODES = range(6)
MONITORS = [f"monitor-{index}" for index in range(3)]
NODES = [f"node-{node}" for node in INITIAL_NODES]


class Deployment(Cluster):
    """Three monitors, a one-member etcd and some nodes, each started by its own command."""

    def __init__(self):
        super().__init__()
        self.host = ".".join(["127", *(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))])
        self.etcd_url = f"https://{self.host}:9379"
        self.processes = {}

    def __exit__(self, *exception):
        if exception[0] is not None:
            print("exit codes:", {name: process.poll() for name, process in self.processes.items()})
        self.stop_processes(*self.processes, signal_number=signal.SIGKILL)
        super().__exit__(*exception)

    def get_host(self):
        return self.host

    def create_s3_key(self):
        """Lets gateways start, and Endpoint.from_cluster find their key."""
        self.run("gateway-key")
        access_key, secret_key, _ = (self.directory / "s3.keys").read_text().splitlines()[-1].split()
        (self.directory / "s3.env").write_text(
            f"AWS_ENDPOINT_URL=\nAWS_ACCESS_KEY_ID={access_key}\nAWS_SECRET_ACCESS_KEY={secret_key}\n"
        )

    def start_process(self, name, *command):
        (self.directory / name).mkdir(exist_ok=True)
        with (self.directory / name / "log").open("ab") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, cwd=self.directory)

    def stop_processes(self, *names, signal_number=signal.SIGTERM):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes.pop(name).wait()

    def run_tool(self, command, stdin=None):
        environment = {"PATH": os.environ["PATH"], "ETCDCTL_API": "3"}
        return subprocess.run(
            command.split(), cwd=self.directory, env=environment, input=stdin, check=True, capture_output=True
        )

    def run_etcdctl(self, arguments, stdin=None):
        return self.run_tool(
            f"etcdctl --endpoints={self.etcd_url} --cacert=ca.pem --cert=tls.pem --key=tls.key {arguments}", stdin
        )

    def create(self, group_count, node_count=len(INITIAL_NODES)):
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
            *("--nodes", node_count, "--groups", group_count),
            *(f"--etcd-{kind}-file={self.directory / name}" for kind, name in tls_files.items()),
        )

    def start_etcd(self, *options):
        self.start_process(
            *("etcd", "etcd", "--data-dir=etcd/data", f"--listen-peer-urls=https://{self.host}:9380"),
            *(f"--listen-client-urls={self.etcd_url}", f"--advertise-client-urls={self.etcd_url}"),
            *(f"--initial-advertise-peer-urls=https://{self.host}:9380", self.get_etcd_members()),
            *("--client-cert-auth", "--trusted-ca-file=ca.pem", "--cert-file=tls.pem", "--key-file=tls.key"),
            *("--peer-client-cert-auth", "--peer-trusted-ca-file=ca.pem"),
            *("--peer-cert-file=tls.pem", "--peer-key-file=tls.key"),
            *("--heartbeat-interval=20", "--election-timeout=200", "--pre-vote", *options),
        )

    def get_etcd_members(self):
        return f"--initial-cluster=default=https://{self.host}:9380"

    def replace_etcd(self, restores_snapshot):
        self.stop_processes("etcd", signal_number=signal.SIGKILL)
        shutil.rmtree(self.directory / "etcd/data")
        if restores_snapshot:
            self.run_tool(
                f"etcdctl snapshot restore etcd.snapshot --data-dir=etcd/data {self.get_etcd_members()}"
                f" --initial-advertise-peer-urls=https://{self.host}:9380"
            )
        self.start_etcd()

    def start_monitor(self, index):
        arguments = ("--index", index, "--metrics-address", f"{self.host}:{9050 + index}")
        self.start_process(f"monitor-{index}", harness.BINARY, "-c", self.config_path, "monitor", *arguments)

    def start_monitors(self):
        for index in range(len(MONITORS)):
            self.start_monitor(index)

    def wait_until_monitors_are_up(self):
        wait_until(lambda: all(monitor["up"] for monitor in self.run_json("status")["monitors"]), "all monitors are up")

    def start_node(self, node, *options, rack=None):
        arguments = ("--id", node, "--address", f"{self.host}:{9100 + node}", "--rack", rack or f"r{node % 3}")
        arguments += ("--data", f"data-{node}", *options)
        self.start_process(f"node-{node}", harness.BINARY, "-c", self.config_path, "node", *arguments)

    def start_servers(self):
        self.start_monitors()
        for node in INITIAL_NODES:
            self.start_node(node)

    def start_new_cluster(self, group_count):
        self.create(group_count)
        self.start_etcd()
        self.start_servers()
        self.wait_until_clean()

    def restart_node(self, node):
        self.stop_processes(f"node-{node}")
        self.start_node(node)
        self.wait_until_clean()

    def drain_after_a_snapshot(self):
        """Makes etcd.snapshot old: the voters and terms in it no longer hold. Returns the newest epoch."""
        self.run_etcdctl("snapshot save etcd.snapshot")
        self.run("drain", "node:0")
        return self.run_json("wait-clean")["epoch"]
