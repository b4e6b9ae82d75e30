"""Random faults of etcd, the monitors and the witnesses, all within the fault model of rule E."""

import contextlib
import os
import shutil
import subprocess
import time

from cluster.deployment import MONITORS
from cluster.fault_deployment import CRASH_FAULTS, FAULT_SWITCHES
from cluster.harness import wait_until
from promises.clients import NativeClient
from promises.faults import damage_file
from promises.recorder import Recorder

NODE_FAULTS = (*CRASH_FAULTS, "pause", *FAULT_SWITCHES)
MONITOR_FAULTS = ("kill", "stop", "pause", "isolate", "drop-incoming", "drop-outgoing", "slow-network")
WITNESS_REPLACEMENT_DELAY_S = 30
SIZE_WEIGHTS = {0: 3, 100: 80, 4096: 15, 140_000: 1}


@contextlib.contextmanager
def record_history(deployment, seed):
    """Yields a Recorder whose clients run during the `with` block. Then it reads every key, and checks the record."""
    with contextlib.ExitStack() as stack:
        clients = [NativeClient(deployment.config_path, timeout_ms) for timeout_ms in (30_000, 700, 150)]
        for client in clients:
            stack.callback(client.close)
        recorder = Recorder(seed, clients[0], SIZE_WEIGHTS)

        def send_request(client, generator):
            recorder.send_random_request(client, generator)
            time.sleep(0.01)

        try:
            with recorder.run_load([*clients, clients[2]], send_request):
                recorder.wait_for_writes()
                yield recorder
                recorder.wait_for_writes()
            recorder.read_all_keys()
        finally:
            recorder.assert_no_violations()


class HistorySchedule:
    """A round overlaps any faults, but only one node loses stored state in it."""

    def __init__(self, deployment, generator):
        self.deployment, self.generator = deployment, generator
        self.faults = {}  # The latest active fault of each server.
        self.labels = [None]  # Of the saved control planes.
        self.saved_disks = set()
        self.drained_nodes = []
        self.commands = []
        self.damaged_node = None
        self.step_weights = {
            self.fail_node: 5,
            self.fail_monitor: 4,
            self.fail_etcd: 1,
            self.fail_rack: 1,
            self.cut_site_power: 1,
            self.end_fault: 14,
            self.save_control_plane: 2,
            self.restore_etcd: 5,
            self.delete_etcd_keys: 1,
            self.save_disk: 2,
            self.damage_node: 2,
            self.change_map: 4,
        }

    def log_step(self, *words):
        print(f"{time.strftime('%H:%M:%S')}.{int(time.time() * 1000) % 1000:03}", *words, flush=True)

    def start_fault(self, fault, *names):
        self.log_step(fault, *names)
        self.deployment.start_fault(fault, *names)
        self.faults |= dict.fromkeys(names, fault)

    def end_faults(self, *names):
        self.log_step("end", *names)
        self.deployment.end_faults(*names)
        self.faults = {name: fault for name, fault in self.faults.items() if name not in names}

    def choose_subset(self, names):
        return self.generator.sample(list(names), self.generator.randint(1, len(names)))

    def fail_node(self):
        self.start_fault(self.generator.choice(NODE_FAULTS), self.generator.choice(self.deployment.list_nodes()))

    def fail_monitor(self):
        self.start_fault(self.generator.choice(MONITOR_FAULTS), *self.choose_subset(MONITORS))

    def fail_etcd(self):
        self.start_fault(self.generator.choice(("kill", "pause")), "etcd")

    def fail_rack(self):
        rack = self.generator.randrange(self.deployment.rack_count)
        nodes = [f"node-{node}" for node in self.deployment.node_ids if node % self.deployment.rack_count == rack]
        self.start_fault(self.generator.choice(("power-loss", "isolate", "pause")), MONITORS[rack % 3], *nodes)

    def cut_site_power(self):
        servers = self.deployment.list_servers()
        self.start_fault("power-loss", *servers)
        if self.restore_etcd in self.step_weights and self.generator.random() < 0.6:
            self.restore_etcd()
        self.end_faults(*(name for name in servers if self.generator.random() < 0.8))

    def end_fault(self):
        if self.faults:
            self.end_faults(*self.choose_subset(self.faults))

    def save_control_plane(self):
        if "etcd" not in self.faults:
            self.log_step("save control plane", len(self.labels))
            with contextlib.suppress(subprocess.CalledProcessError, FileExistsError):  # etcd may still be starting.
                self.deployment.save_control_plane(label := time.monotonic_ns())
                self.labels.append(label)

    def restore_etcd(self):
        label = self.generator.choice(self.labels)
        monitors = self.generator.choice(((), (), MONITORS, self.choose_subset(MONITORS)))
        self.log_step("restore etcd", self.labels.index(label) or "empty", *monitors)
        self.deployment.restore_backups(label, *monitors)
        self.deployment.restore_etcd(label)
        self.end_faults("etcd", *monitors)

    def delete_etcd_keys(self):
        if "etcd" not in self.faults:
            with contextlib.suppress(subprocess.CalledProcessError, IndexError):  # etcd may be starting, or empty.
                keys = self.deployment.run_etcdctl("get /kaskade/ --prefix --keys-only").stdout.decode().split()
                for key in {self.generator.choice(keys[-7:]), self.generator.choice(keys)}:
                    self.log_step("delete", key)
                    self.deployment.run_etcdctl(f"del {key}")

    def wait_for_witness_replacement(self):
        self.log_step("wait for the replacement of the failed witnesses")
        time.sleep(WITNESS_REPLACEMENT_DELAY_S + 2)

    def recycle_node(self):
        """Removes a node as the manual says, and starts an empty one with its ID. Requires a clean cluster."""
        node = self.generator.choice(self.deployment.node_ids)
        self.log_step("recycle", node)
        self.deployment.run("add", *(f"node:{other}" for other in self.deployment.node_ids))
        self.deployment.run("drain", f"node:{node}")
        self.deployment.wait_until_clean()
        self.deployment.run("safe-to-destroy", f"node:{node}", "--timeout-s", 60)
        self.start_fault("stop", f"node-{node}")
        self.deployment.wait_for_node(node, up=False)
        self.deployment.run("remove", f"node:{node}")
        shutil.rmtree(self.deployment.get_data_directory(f"node-{node}"))
        self.end_faults(f"node-{node}")
        wait_until(lambda: self.deployment.run("add", f"node:{node}", check=False).returncode == 0, "the node joins")
        self.drained_nodes = []

    def save_disk(self):
        name = self.generator.choice(self.deployment.list_nodes())
        if name not in self.faults and self.deployment.get_data_directory(name).exists():
            self.start_fault("pause", name)
            self.deployment.save_disk(name)
            self.saved_disks.add(name)
            self.end_faults(name)

    def damage_node(self):
        if self.damaged_node is not None:
            return
        name = self.damaged_node = self.generator.choice([*self.deployment.list_nodes(), *sorted(self.saved_disks) * 3])
        self.start_fault(self.generator.choice(CRASH_FAULTS), name)
        damage = self.generator.choice(("wipe", "witness", "segments", *["rollback"] * 3 * (name in self.saved_disks)))
        self.log_step(damage, name)
        directory = self.deployment.get_data_directory(name)
        if damage == "rollback":
            self.deployment.restore_disk(name)
        elif damage == "wipe":
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
            (directory / "replacement").touch()
        else:
            for path in directory.glob("witness-*" if damage == "witness" else "segments/*"):
                size = path.stat().st_size
                if data := path.read_bytes().rstrip(b"\0"):  # The damage must not hit preallocated space.
                    path.write_bytes(data)
                    damage_file(path, self.generator)
                    if path.exists() and path.stat().st_size == len(data):
                        os.truncate(path, size)
        if self.generator.random() < 0.7:
            self.end_faults(name)

    def change_map(self):
        """Starts a command in the background, since it may wait for the end of a fault."""
        nodes = [node for node in self.deployment.node_ids if node not in self.drained_nodes]
        arguments = ["throttle", f"{self.generator.randint(1, 9)}GB"]
        if self.drained_nodes and self.generator.random() < 0.4:
            arguments = ["add", f"node:{self.drained_nodes.pop()}"]
        elif len(nodes) > 3:
            self.drained_nodes.append(self.generator.choice(nodes))
            arguments = ["drain", f"node:{self.drained_nodes[-1]}"]
        self.log_step(*arguments)
        options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.commands.append(self.deployment.start_command(*arguments, "--timeout-s", 3, **options))

    def run_steps(self, step_count):
        """Ends with no active fault."""
        for _ in range(step_count):
            self.generator.choices(list(self.step_weights), list(self.step_weights.values()))[0]()
            time.sleep(self.generator.choice((0, 0, 0.02, 0.1, 0.3, 0.6, 1.5)))
        self.end_faults(*self.faults)
        while self.commands:
            self.commands.pop().wait()

    def finish_round(self):
        start_s = time.monotonic()
        self.deployment.assert_recovery()
        versions = self.deployment.run_json("quarantine", "list", "--timeout-s", 2)["versions"]
        assert not versions, f"no write has lost a fork, but {len(versions)} are quarantined: {versions[:3]}"
        self.log_step(f"recovered in {time.monotonic() - start_s:.1f} s")
        self.damaged_node = None
