"""P1, P2, P57, P58: etcd and a disk are restored to the epoch of a monitor that was cut off and keeps running.

Only node 1, which is down, and a destroyed machine of node 0 have acknowledged the newest write.
"""

import contextlib
import ctypes
import http.client
import http.server
import signal
import ssl
import threading
import time

import pytest

from cluster import harness, restores
from cluster.deployment import MONITORS
from cluster.harness import wait_until
from cluster.restores import assert_no_stale_read, assert_value_is_served, kill_nodes, save_snapshot, start_nodes
from cluster.status_codes import NOT_FOUND
from cluster.test_partial_partitions import PartitionedDeployment, cut_links

PROXY_PORT = 9378
CONNECT_TIMEOUT_S = 0.02  # Below a monitor's own timeout, after which it would open a new connection.
RESULT_EXPIRY_S = 140


def write_and_restore(deployment, network, other_monitors="replaced", backups=None, restores_snapshot=True):
    """Puts "new" on nodes 0 and 1, destroys them and monitors 0 and 1, and heals the cut. Starts no node."""
    restores.start_on_another_machine(deployment, 0)
    restores.put_with_trusted_disks(deployment, b"new", absent_node=2)
    deployment.stop_processes(*MONITORS[:2], "node-0", "node-1", signal_number=signal.SIGKILL)
    restores.restore_store(deployment, 0)
    deployment.replace_etcd(restores_snapshot)
    network.load_firewall_rules("flush chain inet fault input\n")
    for index, name in enumerate(MONITORS[:2] if other_monitors != "down" else []):
        path = deployment.directory / f"{name}.map"
        path.write_bytes(backups[path]) if other_monitors == "restored" else path.unlink()
        deployment.start_monitor(index)
    if other_monitors != "down":
        wait_until(lambda: all(b"127." in data for data in read_all_backups(deployment)), "the backups have a map")
        deployment.wait_until_monitors_are_up()


def read_all_backups(deployment):
    backups = restores.read_backups(deployment)
    return [backups.get(deployment.directory / f"{name}.map", b"") for name in MONITORS]


def start_and_kill_two_voters(deployment, network, has_old_value=True):
    deployment.start_with_isolable_monitor(network)
    if has_old_value:
        deployment.put_object("key", b"old")
    restores.wait_until_monitors_are_named(deployment)
    deployment.wait_until_clean()
    kill_nodes(deployment, 0, 2)
    restores.wait_for_missing_witnesses(deployment, 0, 2)


def restore_to_the_epoch_of_the_cut(deployment, network, other_monitors="replaced", has_old_value=True, **options):
    start_and_kill_two_voters(deployment, network, has_old_value)
    restores.copy_store(deployment, 0)
    save_snapshot(deployment)
    backups = restores.read_backups(deployment)
    cut_links(network)
    write_and_restore(deployment, network, other_monitors, backups, **options)


def assert_older_copies_wait_for_the_holder(deployment):
    start_nodes(deployment, (0, 2))
    restores.assert_override_needs_confirmation(deployment, 1)
    assert_no_stale_read(deployment)
    deployment.start_node(1)
    assert_value_is_served(deployment)


@pytest.mark.parametrize(
    "other_monitors, restarted_monitors",
    [("replaced", []), ("replaced", [2]), ("replaced", [0, 1, 2]), ("down", []), ("down", [2]), ("restored", [])],
    ids=["replaced", "replaced-one_restart", "replaced-all_restart", "down", "down-one_restart", "restored"],
)
def test_the_older_copies_wait_for_the_holder(network, other_monitors, restarted_monitors):
    with PartitionedDeployment() as deployment:
        restore_to_the_epoch_of_the_cut(deployment, network, other_monitors)
        deployment.stop_processes(*(MONITORS[index] for index in restarted_monitors))
        for index in restarted_monitors:
            deployment.start_monitor(index)
        assert_older_copies_wait_for_the_holder(deployment)


def test_the_older_copies_do_not_report_a_new_key_as_absent(network):
    with PartitionedDeployment() as deployment:
        restore_to_the_epoch_of_the_cut(deployment, network, has_old_value=False)
        assert_older_copies_wait_for_the_holder(deployment)


@pytest.mark.parametrize("other_monitors", ["replaced", "down"])
def test_the_older_copies_wait_for_the_holder_beside_an_empty_etcd(network, other_monitors):
    with PartitionedDeployment() as deployment:
        restore_to_the_epoch_of_the_cut(deployment, network, other_monitors, restores_snapshot=False)
        assert_older_copies_wait_for_the_holder(deployment)


def test_the_older_copies_wait_for_the_holder_after_a_second_restore(network):
    """The second snapshot has later boots than the first, but not the one that took the write."""
    with PartitionedDeployment() as deployment:
        start_and_kill_two_voters(deployment, network)
        save_snapshot(deployment)
        cut_links(network)
        for _ in range(2):
            start_nodes(deployment, (0, 2))
            deployment.wait_until_clean()
            kill_nodes(deployment, 0, 2)
            restores.wait_for_missing_witnesses(deployment, 0, 2)
        restores.copy_store(deployment, 0)
        save_snapshot(deployment, "later.snapshot")
        write_and_restore(deployment, network)
        deployment.stop_processes(*MONITORS)
        (deployment.directory / "later.snapshot").rename(deployment.directory / "etcd.snapshot")
        deployment.replace_etcd(restores_snapshot=True)
        deployment.start_monitors()
        assert_older_copies_wait_for_the_holder(deployment)


@pytest.mark.parametrize(
    "has_failed_delete, delay_s",
    [(True, 0), *(pytest.param(deletes, RESULT_EXPIRY_S, marks=pytest.mark.long) for deletes in (False, True))],
)
def test_a_false_confirmation_leaves_the_write_in_quarantine(network, has_failed_delete, delay_s):
    with PartitionedDeployment() as deployment:
        restore_to_the_epoch_of_the_cut(deployment, network, "down")
        # A message that the cut has delayed could tell monitor 2 of the lost epochs.
        restores.lose_etcd(deployment, backups={})
        start_nodes(deployment, (0, 2))
        restores.wait_for_missing_witnesses(deployment, 1)
        deployment.run("trust-disks", "--yes")
        if has_failed_delete:
            assert deployment.run("rm", "absent-key", "--timeout-s", 10, check=False).returncode == NOT_FOUND
        time.sleep(delay_s)
        deployment.start_node(1)
        restores.assert_write_is_quarantined(deployment)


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


@pytest.mark.parametrize("keeps_connections", [False, True])
def test_the_older_copies_wait_for_the_holder_behind_an_etcd_proxy(network, keeps_connections):
    with DeploymentWithEtcdProxy(network, keeps_connections) as deployment:
        restore_to_the_epoch_of_the_cut(deployment, network, "down")
        assert_older_copies_wait_for_the_holder(deployment)
