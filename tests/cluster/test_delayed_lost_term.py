"""A message with a lost term reaches a node of release 0244dab after its sender has exited and lost its disk."""

import contextlib
import itertools
import shutil
import signal
import socket
import struct
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.deployment import MONITORS, NODES
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from cluster.test_lost_term_in_upgrade import SERVERS, MixedDeployment, lose_a_term, restore_monitors
from promises.markers import requires_rounds

pytestmark = requires_release

COMMAND_COUNT = 192  # Each waits a second for a leader that hears all nodes.
ERA_LENGTH = 2**43
PROXY_PORT = 9300
FRAME_HEADER_SIZE = 8
REPORT_TYPES = (16, 17)  # Report and ReportRequest.


def receive_frame(connection):
    header = connection.recv(FRAME_HEADER_SIZE, socket.MSG_WAITALL)
    if len(header) < FRAME_HEADER_SIZE:
        raise ConnectionError("the peer has closed the connection")
    return header + connection.recv(int.from_bytes(header[:4], "little"), socket.MSG_WAITALL)


class DelayingProxy:
    """Forwards the handshake of one connection to `address`, and buffers the initiator's messages."""

    def __init__(self, address):
        self.listener = socket.create_server((address[0], PROXY_PORT))
        self.acceptor = socket.socket()
        self.frames = []
        threading.Thread(target=self.buffer_messages, args=(address,), daemon=True).start()

    def buffer_messages(self, address):
        with contextlib.suppress(OSError), self.listener.accept()[0] as initiator:
            self.listener.close()
            self.acceptor.connect(address)
            for source, destination in [(initiator, self.acceptor), (self.acceptor, initiator)]:
                destination.sendall(receive_frame(source))
            self.acceptor.sendall(receive_frame(initiator))
            while True:
                self.frames.append(receive_frame(initiator))

    def has_report(self):
        return any(frame[FRAME_HEADER_SIZE] in REPORT_TYPES for frame in self.frames)

    def deliver_messages(self):
        self.acceptor.sendall(b"".join(self.frames))

    def close(self):
        self.listener.close()
        self.acceptor.close()


def redirect_to_proxy(deployment, source, destination):
    match = f"meta skgid {deployment.group_ids[source]} tcp dport {deployment.ports[destination]}"
    deployment.network.load_firewall_rules(
        "add table ip proxy\n"
        "add chain ip proxy output { type nat hook output priority -100; }\n"
        f"add rule ip proxy output {match} dnat to {deployment.host}:{PROXY_PORT}\n"
    )


def assert_delayed_message_replaces_no_write(deployment, voters, lost_term):
    primary, follower, witness = (f"node-{node}" for node in voters)
    with contextlib.closing(DelayingProxy((deployment.host, deployment.ports[follower]))) as proxy:
        redirect_to_proxy(deployment, witness, follower)
        wait_until(proxy.has_report, "the witness sends the lost row")
        deployment.stop_processes(witness, signal_number=signal.SIGKILL)
        shutil.rmtree(deployment.directory / f"data-{voters[2]}")
        deployment.cut_only(([witness], [follower]))
        deployment.start_node(voters[2])
        deployment.wait_for_node(voters[2], up=True, generation=2)
        deployment.put_object("key", b"first")
        new_term = deployment.get_row()["term"]
        deployment.run("drain", f"node:{voters[2]}", "--timeout-s", 60)
        wait_until(lambda: voters[2] not in deployment.get_row()["voters"], "the witness is replaced")
        deployment.cut_only(([follower], SERVERS))
        deployment.put_object("key", b"second")

        entry_count = deployment.count_appended_entries(voters[1])
        proxy.deliver_messages()
        deadline = time.monotonic() + 2  # The follower appends nothing if the witness leads the lost term.
        while deployment.count_appended_entries(voters[1]) == entry_count and time.monotonic() < deadline:
            time.sleep(0.05)
        deployment.cut_only(([follower], [name for name in SERVERS if name not in (primary, follower)]))
        values = set()
        deadline = time.monotonic() + 4
        while b"first" not in values and time.monotonic() < deadline:
            values.add(deployment.run("get", "key", "-", "--timeout-s", 2, check=False).stdout)
        assert_promise(b"first" not in values, values)
        assert_promise(new_term > lost_term, (new_term, lost_term))


def test_a_delayed_message_with_a_lost_term_replaces_no_later_write(network, select_release):
    with MixedDeployment(network, select_release) as deployment:
        deployment.start_with_one_group()
        deployment.put_object("key", b"old")
        row = deployment.get_row()
        voters = sorted(row["voters"], key=lambda node: node != row["primary"])
        lost_term = lose_a_term(deployment, voters)
        assert_delayed_message_replaces_no_write(deployment, voters, lost_term)


class DeploymentWithFaultFiles(MixedDeployment):
    def create(self, *arguments):
        super().create(*arguments)
        with self.config_path.open("a") as config:
            config.write("\n[injection]\n")

    def start_node(self, node, rack=None):
        super().start_node(node, "--fault-file", self.directory / f"faults-{node}", rack=rack)

    def set_sync_delay(self, node, delay_us):
        with (self.directory / f"faults-{node}").open("r+b") as fault_file:
            fault_file.write(struct.pack("=I", delay_us))  # FaultSwitches::sync_delay_us


def enter_two_eras(deployment, witness):
    """Restarts the monitors and `witness`. Returns whether the group gets a term two eras later within 12 s."""
    era = deployment.run_json("status")["epoch"] // ERA_LENGTH
    deployment.stop_processes(*MONITORS, witness, signal_number=signal.SIGKILL)
    deployment.start_monitors()
    deployment.start_node(NODES.index(witness))
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        if deployment.get_row()["term"] // ERA_LENGTH >= era + 2:
            return True
        time.sleep(0.2)
    return False


def test_eras_that_two_voters_forget_in_a_power_cut_hide_no_lost_term(network, select_release):
    with DeploymentWithFaultFiles(network, select_release) as deployment:
        deployment.start_with_one_group()
        deployment.put_object("key", b"old")
        row = deployment.get_row()
        voters = sorted(row["voters"], key=lambda node: node != row["primary"])
        deployment.wait_for_backups()
        deployment.copy_backups("map", "saved")
        deployment.run_etcdctl("snapshot save etcd.snapshot")
        for node in voters[:2]:
            deployment.set_sync_delay(node, 600_000_000)
            shutil.copytree(deployment.directory / f"data-{node}", deployment.directory / f"synced-{node}")
        deployment.cut_only(([NODES[voters[2]]], [NODES[node] for node in voters[:2]]))
        if not all(enter_two_eras(deployment, NODES[voters[2]]) for _ in range(2)):
            return
        row = deployment.get_row()
        voters[:2] = sorted(voters[:2], key=lambda node: node == row["primary"])
        time.sleep(0.3)  # The witness gets that map.
        deployment.cut_only(([NODES[voters[2]]], SERVERS))
        deployment.stop_processes(*(NODES[node] for node in voters[:2]), signal_number=signal.SIGKILL)
        restore_monitors(deployment, voters)
        for node in voters[:2]:
            deployment.set_sync_delay(node, 0)
            shutil.rmtree(deployment.directory / f"data-{node}")
            (deployment.directory / f"synced-{node}").rename(deployment.directory / f"data-{node}")
            deployment.start_node(node)
        assert_delayed_message_replaces_no_write(deployment, voters, row["term"])


def skip_two_eras_by_handovers(deployment, silent_nodes):
    """Two monitors that do not hear each other commit in turn, and so skip 2^29 epochs on average with each commit."""
    deployment.cut_only((silent_nodes, MONITORS), (MONITORS[:1], MONITORS[1:]))
    rates, deadline = itertools.count(1000), time.monotonic() + 2 * 3600

    def commit_epochs(_):
        while deployment.run_json("status")["epoch"] < 2 * ERA_LENGTH + 2**37:
            assert time.monotonic() < deadline, "timeout: the monitors do not skip two eras"
            for _ in range(10):
                deployment.run("throttle", f"{next(rates)}MB", check=False)

    with ThreadPoolExecutor(COMMAND_COUNT) as executor:
        list(executor.map(commit_epochs, range(COMMAND_COUNT)))


def encode_varints(*values):
    output = bytearray()
    for value in values:
        while value >= 0x80:
            output.append(value & 0x7F | 0x80)
            value >>= 7
        output.append(value)
    return bytes(output)


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def skip_two_eras_by_a_stored_epoch(deployment, silent_nodes):
    """Stores one empty epoch (docs/formats.md) in place of all handovers but the last."""
    deployment.cut_only((silent_nodes, MONITORS))
    prefix = f"/kaskade/{tomllib.loads(deployment.config_path.read_text())['cluster_id']}"
    epoch = 2 * ERA_LENGTH - 2**19
    for name in MONITORS:
        deployment.processes[name].send_signal(signal.SIGSTOP)
    head = int(deployment.run_etcdctl(f"get --print-value-only {prefix}/head").stdout)
    record = encode_varints(3, 0, head, epoch, 0, 0, 0, 0, 0, 0)
    value = encode_varints(epoch, compute_crc32c(record), 0, 0, len(record)) + record
    deployment.run_etcdctl(f"put {prefix}/epochs/{epoch:020}", stdin=value)
    deployment.run_etcdctl(f"put {prefix}/head {epoch:020}")
    for name in MONITORS:
        deployment.processes[name].send_signal(signal.SIGCONT)
    deployment.run("throttle", "1GB", "--timeout-s", 60)


@pytest.mark.parametrize(
    "skip_two_eras", [skip_two_eras_by_a_stored_epoch, pytest.param(skip_two_eras_by_handovers, marks=requires_rounds)]
)
def test_many_changes_of_the_leader_hide_no_lost_term(network, select_release, skip_two_eras):
    """No term begins two eras after the one that a pair of voters has recorded. The handovers take over 20 minutes."""
    with MixedDeployment(network, select_release) as deployment:
        deployment.start_with_one_group()
        deployment.put_object("key", b"old")
        row = deployment.get_row()
        voters = sorted(row["voters"], key=lambda node: node != row["primary"])
        skip_two_eras(deployment, [NODES[node] for node in voters[:2]])
        assert deployment.run_json("status")["epoch"] >= 2 * ERA_LENGTH
        deployment.cut_only(([NODES[voters[0]]], SERVERS), ([NODES[voters[1]]], [*MONITORS, NODES[voters[2]]]))
        deployment.wait_for_node(voters[0], up=False)
        time.sleep(2)  # A failover takes less.
        term = deployment.get_row()["term"]
        assert_promise(term < 2 * ERA_LENGTH, term)  # The terms after a restore are only known to be at least this.

        deployment.cut_only()
        wait_until(lambda: deployment.run_json("status")["held_group_count"] == 0, "the voters record the era")
        deployment.put_object("key", b"new")
