"""A deployment of any size in which etcd, each monitor and each node can fail separately."""

import json
import shutil
import signal
import subprocess

from cluster import harness
from cluster.deployment import MONITORS, Deployment
from cluster.processes import pause_process
from cluster.status_codes import PERMISSION_DENIED

# Byte offsets in FaultSwitches (src/base/fault_switches.h), and the value that each fault writes there.
FAULT_SWITCHES = {
    "slow-disk": (0, (300_000).to_bytes(4, "little")),
    "drop-incoming": (4, b"\1"),
    "drop-outgoing": (5, b"\1"),
    "isolate": (4, b"\1\1"),
    "fill-disk": (6, b"\1"),
    "slow-network": (12, (50_000).to_bytes(4, "little")),
    "block-disk": (20, b"\1"),
}
FAULT_SWITCHES_SIZE = 24
CRASH_FAULTS = ("kill", "stop", "power-loss")


class FaultDeployment(Deployment):
    """Servers are named "etcd", "monitor-INDEX" and "node-ID". Node N is in rack N modulo `rack_count`."""

    def __init__(self, rack_count=3):
        super().__init__()
        self.rack_count = rack_count
        self.node_ids = []
        self.first_node_port = 9100
        self.binaries = {}  # Of the servers that do not run harness.BINARY.

    def start_cluster(self, node_count, group_count=12, settings=""):
        """`settings` are top-level lines of the configuration file."""
        self.create(group_count, node_count)
        self.config_path.write_text(settings + self.config_path.read_text() + "\n[injection]\n")
        self.node_ids = list(range(node_count))
        self.end_faults(*self.list_servers())
        self.wait_until_clean()

    def list_nodes(self):
        return [f"node-{node}" for node in self.node_ids]

    def list_servers(self):
        return ["etcd", *MONITORS, *self.list_nodes()]

    def start_server(self, name):
        if name == "etcd":
            return self.start_etcd()
        kind, index = name.split("-")
        options = ["--fault-file", f"{name}.faults"]
        if kind == "monitor":
            options += ["--index", index]
        else:
            options += ["--id", index, "--address", f"{self.host}:{self.first_node_port + int(index)}"]
            options += ["--data", f"data-{index}"]
            options += ["--rack", f"r{int(index) % self.rack_count}", "--proof-file", self.directory / f"{name}.proof"]
        self.start_process(name, self.binaries.get(name, harness.BINARY), "-c", self.config_path, kind, *options)

    def write_switches(self, name, offset, value):
        path = self.directory / f"{name}.faults"
        path.touch()
        with path.open("r+b") as fault_file:
            fault_file.seek(offset)
            fault_file.write(value)

    def start_fault(self, fault, *names):
        """`fault` is "pause", or in CRASH_FAULTS or FAULT_SWITCHES. "power-loss" is a kill that removes the proof."""
        running_names = [name for name in names if name in self.processes]
        if fault in CRASH_FAULTS:
            self.assert_no_exits(*running_names)
            if fault == "stop":
                self.end_faults(*running_names)
            self.stop_processes(*running_names, signal_number=signal.SIGTERM if fault == "stop" else signal.SIGKILL)
        for name in names:
            if fault == "power-loss":
                for suffix in ("proof", "proof.witness"):
                    (self.directory / f"{name}.{suffix}").unlink(missing_ok=True)
            elif fault == "pause" and name in running_names:
                pause_process(self.processes[name].pid)
            elif fault in FAULT_SWITCHES:
                self.write_switches(name, *FAULT_SWITCHES[fault])

    def end_faults(self, *names):
        """Clears the switches of each server, and resumes or starts it."""
        for name in names:
            self.write_switches(name, 0, bytes(FAULT_SWITCHES_SIZE))
            if name in self.processes:
                self.processes[name].send_signal(signal.SIGCONT)
            else:
                self.start_server(name)

    def assert_no_exits(self, *names):
        for name in names:
            code = self.processes[name].poll()
            is_refused_release = code == PERMISSION_DENIED and name in self.binaries
            assert code is None or is_refused_release, f"{name} has exited: {self.read_log(name)[-1500:]}"

    def get_data_directory(self, name):
        return self.directory / name.replace("node", "data")

    def copy_directory(self, source, destination):
        shutil.rmtree(destination, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)

    def save_disk(self, name):
        """Requires that the node is paused or stopped."""
        self.copy_directory(self.get_data_directory(name), self.directory / f"{name}.disk")

    def restore_disk(self, name):
        self.copy_directory(self.directory / f"{name}.disk", self.get_data_directory(name))

    def save_control_plane(self, label):
        """Saves a snapshot of etcd, which must answer, and the monitors' map backups."""
        directory = self.directory / f"saved-{label}"
        directory.mkdir()
        self.run_etcdctl(f"snapshot save {directory}/etcd.snapshot")
        for path in self.directory.glob("monitor-*.map"):
            shutil.copy(path, directory)

    def restore_etcd(self, label):
        """Starts etcd from the snapshot `label`, or empty if that is None."""
        if label is not None:
            shutil.copy(self.directory / f"saved-{label}/etcd.snapshot", self.directory)
        self.end_faults("etcd")
        (self.directory / "etcd/data").mkdir(exist_ok=True)
        self.replace_etcd(restores_snapshot=label is not None)

    def restore_backups(self, label, *monitors):
        """Kills `monitors`, and gives them their map backups from `label`, or none if that is None."""
        self.start_fault("kill", *monitors)
        for name in monitors:
            (self.directory / f"{name}.map").unlink(missing_ok=True)
            if (path := self.directory / f"saved-{label}/{name}.map").exists():
                shutil.copy(path, self.directory)

    def get_status(self):
        """Returns an empty dictionary while no monitor answers."""
        return json.loads(self.run("status", "--json", "--timeout-s", 5, check=False).stdout or "{}")

    def assert_recovery(self, timeout_s=60):
        """The cluster becomes clean, and its map can change, without a command."""
        result = self.run("wait-clean", "--timeout-s", timeout_s, check=False)
        if result.returncode == 0:
            result = self.run("rebuild-map", "--timeout-s", timeout_s, check=False)  # Only certifies an empty epoch.
        self.assert_no_exits(*self.processes)
        assert result.returncode == 0, (result.stderr + self.run("status", check=False).stdout).decode()
