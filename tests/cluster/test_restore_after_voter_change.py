"""P1, P2: a restore of etcd erases a voter change that only servers which are down have seen (rule E2)."""

import base64
import contextlib
import http.client
import http.server
import json
import re
import shutil
import signal
import ssl
import subprocess
import threading
import time

import pytest

from cluster import harness
from cluster.deployment import MONITORS, NODES
from cluster.firewalled_deployment import LINKS, SERVERS, FirewalledDeployment
from cluster.harness import wait_until
from cluster.restores import assert_no_stale_read, assert_value_is_served
from cluster.test_etcd_election import DeploymentWithThreeEtcdMembers

pytestmark = pytest.mark.long

PROXY_PORT = 9378
SYNC_DELAY_S = 2  # A primary aborts a voter change after 5 s.
OUTAGE_TIME_S = 2
WARM_UP_TIME_S = 2  # Longer than cold_start_timeout, after which a new monitor may lead.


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
            self.signal_processes(signal.SIGSTOP, name)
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
        self.lost_servers = [name for name in SERVERS if name in self.processes and name not in survivors]
        self.cut_only((survivors, self.lost_servers))
        self.signal_processes(signal.SIGCONT, *paused_monitors)
        wait_until(lambda: self.followers[0] not in self.get_row()["voters"], "the voter change", timeout_s=15)
        self.put_object("key", b"new")
        self.stop_processes(*self.etcd_names, *self.lost_servers, signal_number=signal.SIGKILL)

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

    def heal_links(self):
        self.network.load_firewall_rules("flush ruleset\n")

    def assert_replaced_value_is_not_served(self):
        """Then heals all links and starts the servers that saw the change, which must serve their write."""
        assert_no_stale_read(self, timeout_s=25)
        self.heal_links()
        for name in self.lost_servers:
            index = int(name.rpartition("-")[2])
            if name not in self.processes:
                self.start_monitor(index) if name in MONITORS else self.start_node(index, rack=f"r{index}")
        assert_value_is_served(self)


@pytest.mark.parametrize("restarts_monitor", [True, False])
def test_a_get_after_the_loss_of_a_voter_change_returns_no_replaced_value(network, restarts_monitor):
    with RestorableDeployment(network) as deployment:
        deployment.lose_a_voter_change()
        if restarts_monitor:
            deployment.stop_processes(MONITORS[2])
            deployment.start_monitor(2)
        deployment.assert_replaced_value_is_not_served()


class DeploymentWithReplacedMonitors(RestorableDeployment):
    """Starts the monitors `replaced_indexes` without their backups once etcd has been restored."""

    def __init__(self, network, replaced_indexes):
        super().__init__(network)
        self.replaced_indexes = replaced_indexes

    def start_etcd(self, *options):
        is_restored = (self.directory / "etcd/data").exists()
        super().start_etcd(*options)
        if not is_restored:
            return
        # Only the TCP connections of the killed processes stay cut, since their machines would retransmit nothing.
        self.network.load_firewall_rules(
            "flush chain inet fault output\ninsert rule inet fault input meta l4proto udp accept\n"
        )
        for index in self.replaced_indexes:
            (self.directory / f"{MONITORS[index]}.map").unlink()
            self.start_monitor(index)
        wait_until(
            lambda: all(self.read_log(MONITORS[index]).count("loaded the map") > 1 for index in self.replaced_indexes),
            "each new monitor has loaded the map",
        )
        time.sleep(WARM_UP_TIME_S)


@pytest.mark.parametrize("replaced_indexes", [(), (0, 1)], ids=["absent", "replaced"])
def test_a_get_beside_replaced_monitors_returns_no_replaced_value(network, replaced_indexes):
    with DeploymentWithReplacedMonitors(network, replaced_indexes) as deployment:
        deployment.lose_a_voter_change()
        deployment.assert_replaced_value_is_not_served()


class DeploymentWithIsolableEtcdMember(RestorableDeployment, DeploymentWithThreeEtcdMembers):
    def __init__(self, network):
        super().__init__(network)
        self.etcd_names = ["etcd-0", "etcd-1"]
        self.etcd_url = ",".join(map(self.get_client_url, range(3)))
        self.group_ids["etcd-2"] = max(self.group_ids.values()) + 1
        self.isolated_term = 0  # The Raft term of member 2 after its isolation, if it keeps running.

    def start_etcd(self):
        for member in range(3 if "etcd-2" not in self.processes else 2):
            self.start_etcd_member(member)

    def isolate_member(self):
        """Member 2 reaches no other member. Monitor 2 reaches only that member, until the chain `client` is flushed."""
        rules = "add table inet etcd\n"
        for chain in ("peer", "client"):
            rules += f"add chain inet etcd {chain} {{ type filter hook output priority 0; }}\n"
        self.network.load_firewall_rules(
            f"{rules}add rule inet etcd peer tcp dport 9400 drop\n"
            "add rule inet etcd peer tcp sport 9400 drop\n"
            f"add rule inet etcd peer meta skgid {self.group_ids['etcd-2']} tcp dport {{ 9380, 9390 }} drop\n"
            f"add rule inet etcd client meta skgid {self.group_ids[MONITORS[2]]} tcp dport {{ 9379, 9389 }} drop\n"
        )

    def run_etcdctl_on_member(self, member, arguments):
        url = self.get_client_url(member)
        return self.run_tool(f"etcdctl --endpoints={url} --cacert=ca.pem --cert=tls.pem --key=tls.key {arguments}")

    def get_member_status(self, member):
        return json.loads(self.run_etcdctl_on_member(member, "endpoint status -w json").stdout)[0]["Status"]

    def heal_links(self):
        """First raises the Raft term of the restored members above `isolated_term`.

        After elections between the copy and the isolation, member 2 could otherwise become the leader with a log
        that ends before their commit index, and etcd would commit nothing.
        """

        def raise_term():
            statuses = [self.get_member_status(member) for member in range(2)]
            member_ids = [status["header"]["member_id"] for status in statuses]
            if statuses[0].get("leader") not in member_ids:
                return False
            if statuses[0]["raftTerm"] > self.isolated_term:
                return True
            leader = member_ids.index(statuses[0]["leader"])
            with contextlib.suppress(subprocess.CalledProcessError):  # An election has changed the leader.
                self.run_etcdctl_on_member(leader, f"move-leader {member_ids[1 - leader]:x}")
            return False

        wait_until(raise_term, f"the restored members of etcd have a leader in a term above {self.isolated_term}")
        super().heal_links()


@pytest.mark.parametrize("keeps_member", [False, True])
def test_a_restore_beside_an_isolated_etcd_member_loses_no_write(network, keeps_member):
    with DeploymentWithIsolableEtcdMember(network) as deployment:
        deployment.start_voter_change()
        deployment.clear_sync_delays()
        deployment.isolate_member()
        if not keeps_member:
            deployment.processes["etcd-2"].send_signal(signal.SIGSTOP)
        deployment.delay_voter_change()
        deployment.finish_voter_change()
        time.sleep(2 * OUTAGE_TIME_S)
        deployment.restore_etcd()
        network.load_firewall_rules("flush chain inet etcd client\n")
        if keeps_member:
            deployment.isolated_term = deployment.get_member_status(2)["raftTerm"]
        deployment.assert_replaced_value_is_not_served()


@pytest.mark.parametrize("delay_s, is_copy_current", [(OUTAGE_TIME_S, True), (0, False), (0, True)])
def test_a_restore_shortly_after_the_cut_loses_no_write(network, delay_s, is_copy_current):
    with RestorableDeployment(network) as deployment:
        deployment.start_voter_change()
        deployment.clear_sync_delays()
        deployment.cut_only(([NODES[deployment.row["primary"]]], [MONITORS[2]]))
        time.sleep(SYNC_DELAY_S * 0.45)
        deployment.signal_processes(signal.SIGSTOP, *MONITORS[:2])  # Their sockets buffer the primary's request.
        time.sleep(SYNC_DELAY_S * 0.35)  # The followers acknowledge the mark.
        deployment.signal_processes(signal.SIGSTOP, MONITORS[2])
        if is_copy_current:  # It has every revision that monitor 2 has seen.
            deployment.copy_etcd_data()
        deployment.finish_voter_change(paused_monitors=MONITORS[:2])
        time.sleep(delay_s)
        deployment.restore_etcd()
        deployment.processes[MONITORS[2]].send_signal(signal.SIGCONT)
        deployment.assert_replaced_value_is_not_served()


class AppendDelayingHandler(http.server.BaseHTTPRequestHandler):
    """Buffers the first append after `is_buffering` is set, and forwards it before the first one after the restore."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self, path, request):
        deployment = self.server.deployment
        upstream = http.client.HTTPSConnection(deployment.host, 9379, timeout=1, context=self.server.tls_context)
        with contextlib.closing(upstream):
            upstream.request("POST", path, request)
            response = upstream.getresponse()
            return response.status, response.read()

    def do_POST(self):
        deployment = self.server.deployment
        request = self.rfile.read(int(self.headers["Content-Length"]))
        is_append = deployment.is_append(request)
        with contextlib.suppress(OSError, http.client.HTTPException):
            if is_append and deployment.is_buffering:
                deployment.delayed_append = deployment.delayed_append or request
                return
            if is_append and deployment.delayed_append:
                self.forward_request(self.path, deployment.delayed_append)
            status, body = self.forward_request(self.path, request)
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)
            return
        self.close_connection = True


class DeploymentWithDelayedAppend(RestorableDeployment):
    """Monitor 2 leads at first, and reaches etcd through an AppendDelayingHandler."""

    def __init__(self, network):
        super().__init__(network)
        self.is_buffering = False
        self.delayed_append = None
        self.proxy = http.server.ThreadingHTTPServer((self.host, PROXY_PORT), AppendDelayingHandler)
        self.proxy.deployment = self
        threading.Thread(target=self.proxy.serve_forever, daemon=True).start()

    def __exit__(self, *exception):
        super().__exit__(*exception)
        self.proxy.shutdown()
        self.proxy.server_close()

    @staticmethod
    def is_append(request):
        keys = (base64.b64decode(key) for key in re.findall(rb'"key":"([^"]+)"', request))
        return b"request_put" in request and any(b"/epochs/" in key for key in keys)

    def start_monitors(self):
        self.proxy.tls_context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        self.proxy.tls_context.load_cert_chain(self.directory / "tls.pem", self.directory / "tls.key")
        config_path = self.directory / "proxied.toml"
        config_path.touch(mode=0o600)
        config_path.write_text(self.config_path.read_text().replace(self.etcd_url, f"http://{self.host}:{PROXY_PORT}"))
        self.start_process(MONITORS[2], harness.BINARY, "-c", config_path, "monitor", "--index", 2)

    def wait_until_clean(self):
        super().wait_until_clean()
        if MONITORS[0] not in self.processes:
            self.start_monitor(0)
            self.start_monitor(1)
            self.wait_until_monitors_are_up()
            time.sleep(WARM_UP_TIME_S)


@pytest.mark.parametrize("is_delivered", [False, True])
def test_an_append_that_is_delayed_past_a_restore_loses_no_write(network, is_delivered):
    with DeploymentWithDelayedAppend(network) as deployment:
        deployment.start_voter_change()
        deployment.clear_sync_delays()
        deployment.is_buffering = True
        with deployment.start_command("throttle", "1GB") as command:
            wait_until(lambda: deployment.delayed_append, "monitor 2 sends an append")
            deployment.signal_processes(signal.SIGSTOP, MONITORS[2])
            command.kill()
        deployment.delay_voter_change()
        deployment.finish_voter_change()
        time.sleep(OUTAGE_TIME_S)
        deployment.restore_etcd()
        deployment.is_buffering = False
        if not is_delivered:
            deployment.delayed_append = None
        deployment.processes[MONITORS[2]].send_signal(signal.SIGCONT)
        deployment.assert_replaced_value_is_not_served()
