"""A message with a lost term reaches a node of release 0244dab after its sender has exited and lost its disk."""

import contextlib
import shutil
import signal
import socket
import threading
import time

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from cluster.test_lost_term_in_upgrade import SERVERS, MixedDeployment, lose_a_term

pytestmark = requires_release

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


def test_a_delayed_message_with_a_lost_term_replaces_no_later_write(network, select_release):
    with MixedDeployment(network, select_release) as deployment:
        deployment.start_with_one_group()
        deployment.put_object("key", b"old")
        row = deployment.get_row()
        voters = sorted(row["voters"], key=lambda node: node != row["primary"])
        primary, follower, witness = (f"node-{node}" for node in voters)
        lost_term = lose_a_term(deployment, voters)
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
