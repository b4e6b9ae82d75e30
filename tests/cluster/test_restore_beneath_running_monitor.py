"""P1, P2: etcd is restored to the epoch of a monitor that was cut off, and that does not restart."""

import contextlib
import ctypes
import http.client
import http.server
import shutil
import signal
import ssl
import threading
import time

import pytest

from cluster import harness
from cluster.deployment import MONITORS, NODES
from cluster.firewalled_deployment import LINKS, SERVERS, FirewalledDeployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.test_partial_partitions import PartitionedDeployment
from cluster.test_restore_beside_stale_monitor import (
    assert_get_returns_no_replaced_value,
    restore_to_the_epoch_of_the_cut,
)
from promises.markers import requires_rounds

PROXY_PORT = 9378
CONNECT_TIMEOUT_S = 0.02  # Below a monitor's own timeout, after which it would open a new connection.
SYNC_DELAY_S = 2  # A primary aborts a voter change after 5 s.


class EtcdProxyHandler(http.server.BaseHTTPRequestHandler):
    """Forwards each request on a new connection, and answers 503 while etcd is unreachable."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        deployment = self.server.deployment
        request = self.rfile.read(int(self.headers["Content-Length"]))
        ctypes.CDLL(None).setfsgid(deployment.group_ids[MONITORS[2]])  # The firewall cuts this thread off with it.
        upstream = http.client.HTTPConnection(deployment.host, deployment.ports["etcd"], timeout=CONNECT_TIMEOUT_S)
        status, body = 503, b"etcd is unreachable"
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(upstream):
            if not deployment.is_etcd_healthy:
                raise ConnectionError("etcd fails its health check")
            upstream.connect()
            upstream.sock.settimeout(1)
            upstream.sock = self.server.tls_context.wrap_socket(upstream.sock, server_hostname=deployment.host)
            upstream.request("POST", self.path, request)
            response = upstream.getresponse()
            status, body = response.status, response.read()
        with contextlib.suppress(OSError):
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            if not deployment.keeps_connections:
                self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)


class DeploymentWithEtcdProxy(PartitionedDeployment):
    """Monitor 2 reaches etcd through an HTTP proxy on its own machine."""

    def __init__(self, network, keeps_connections):
        super().__init__()
        self.network = network
        self.keeps_connections = keeps_connections
        self.is_etcd_healthy = True
        self.proxy = None

    def replace_etcd(self, restores_snapshot):
        """The connections from before stay cut, since a retransmission would reveal the lost epochs."""
        self.is_etcd_healthy = False
        super().replace_etcd(restores_snapshot)
        self.run_etcdctl("--dial-timeout=60s --command-timeout=60s get key")
        self.is_etcd_healthy = True
        self.network.load_firewall_rules(
            "flush chain inet fault output\nadd rule inet fault output meta l4proto tcp ct mark 1 drop\n"
        )

    def __exit__(self, *exception):
        super().__exit__(*exception)
        if self.proxy:
            self.proxy.shutdown()
            self.proxy.server_close()

    def start_monitor(self, index):
        if index != 2:
            return super().start_monitor(index)
        self.proxy = http.server.ThreadingHTTPServer((self.host, PROXY_PORT), EtcdProxyHandler)
        self.proxy.deployment = self
        self.proxy.tls_context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        self.proxy.tls_context.load_cert_chain(self.directory / "tls.pem", self.directory / "tls.key")
        threading.Thread(target=self.proxy.serve_forever, daemon=True).start()
        config_path = self.directory / "proxied.toml"
        config_path.touch(mode=0o600)
        config_path.write_text(self.config_path.read_text().replace(self.etcd_url, f"http://{self.host}:{PROXY_PORT}"))
        self.start_process(MONITORS[2], harness.BINARY, "-c", config_path, "monitor", "--index", index)


@requires_rounds
@pytest.mark.parametrize("keeps_connections", [False, True])
def test_a_get_after_a_restore_behind_a_proxy_returns_no_replaced_value(network, keeps_connections):
    with DeploymentWithEtcdProxy(network, keeps_connections) as deployment:
        snapshot_epoch = restore_to_the_epoch_of_the_cut(deployment, network, "down")
        assert_get_returns_no_replaced_value(deployment, snapshot_epoch)


class RestorableDeployment(FirewalledDeployment):
    """Loses a voter change of its only group in a restore of etcd."""

    etcd_names = ("etcd",)  # The members that are restored.
    stale_monitors = (MONITORS[2],)  # They miss the change, and keep running.

    def signal_processes(self, signal_number, *names):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def copy_etcd_data(self):
        for name in self.etcd_names:
            shutil.rmtree(self.directory / name / "copy", ignore_errors=True)
            self.signal_processes(signal.SIGSTOP, name)  # After a restart of etcd, the group would be held.
            shutil.copytree(self.directory / name / "data", self.directory / name / "copy")
            self.signal_processes(signal.SIGCONT, name)

    def start_voter_change(self):
        """Copies the data of etcd while the change waits for a sync of a follower."""
        self.mark_links(self.network, {link: mark for mark, link in enumerate(LINKS, start=1)})
        self.create(1, 4)
        self.start_etcd()
        self.start_monitors()
        for node in range(4):
            self.start_node(node, rack=f"r{node}")
        self.wait_until_clean()
        self.put_object("key", b"old")
        self.wait_until_clean()
        self.row = self.get_row()
        self.followers = sorted(set(self.row["voters"]) - {self.row["primary"]})
        for node in self.followers:
            self.set_sync_delay(node, SYNC_DELAY_S * 10**6)
        self.run("drain", f"node:{self.followers[0]}")
        time.sleep(SYNC_DELAY_S / 2)  # The learner catches up, and the primary marks the change as pending.
        self.copy_etcd_data()
        assert self.get_row()["voters"] == self.row["voters"]

    def clear_sync_delays(self):
        for node in self.followers:
            self.set_sync_delay(node, 0)

    def delay_voter_change(self):
        self.cut_only((self.stale_monitors, SERVERS), ([NODES[self.row["primary"]]], MONITORS))
        self.clear_sync_delays()
        time.sleep(SYNC_DELAY_S * 0.75)  # The followers acknowledge the mark.

    def finish_voter_change(self, paused_monitors=()):
        """Hides the change from `stale_monitors` and the followers, puts "new", and kills all that know of either."""
        survivors = [*self.stale_monitors, *(NODES[node] for node in self.followers)]
        lost_servers = [name for name in SERVERS if name in self.processes and name not in survivors]
        self.cut_only((survivors, lost_servers))
        self.signal_processes(signal.SIGCONT, *paused_monitors)
        wait_until(lambda: self.followers[0] not in self.get_row()["voters"], "the voter change", timeout_s=15)
        self.put_object("key", b"new")
        self.stop_processes(*self.etcd_names, *lost_servers, signal_number=signal.SIGKILL)

    def restore_etcd(self):
        for name in self.etcd_names:
            shutil.rmtree(self.directory / name / "data")
            (self.directory / name / "copy").rename(self.directory / name / "data")
        self.start_etcd()

    def lose_a_voter_change(self):
        """Only the primary and a new voter, which are down, have the value "new". Only `stale_monitors` run."""
        self.start_voter_change()
        self.signal_processes(signal.SIGSTOP, *self.stale_monitors)
        self.delay_voter_change()
        self.finish_voter_change()
        self.restore_etcd()
        self.signal_processes(signal.SIGCONT, *self.stale_monitors)

    def assert_replaced_value_is_not_served(self):
        value = self.run("get", "key", "-", "--timeout-s", 25, check=False).stdout
        assert_promise(value != b"old", value)


@requires_rounds
@pytest.mark.parametrize("restarts_monitor", [True, False])
def test_a_get_after_the_loss_of_a_voter_change_returns_no_replaced_value(network, restarts_monitor):
    with RestorableDeployment(network) as deployment:
        deployment.lose_a_voter_change()
        if restarts_monitor:
            deployment.stop_processes(MONITORS[2])
            deployment.start_monitor(2)
        deployment.assert_replaced_value_is_not_served()


def test_failover_works_after_a_restart_of_etcd_beside_an_absent_monitor(network):
    with PartitionedDeployment() as deployment:
        deployment.start_with_isolable_monitor(network)
        deployment.put_object("key", b"old")
        deployment.wait_until_clean()
        primary = deployment.run_json("locate", "key")["primary"]
        deployment.stop_processes("etcd", MONITORS[0], NODES[primary], signal_number=signal.SIGKILL)
        deployment.start_etcd()
        wait_until(lambda: deployment.run_json("locate", "key")["primary"] != primary, "a new term")
        wait_until(lambda: not deployment.run_json("status")["unreported_nodes"], "the end of all holds")
        deployment.put_object("key", b"new")
