"""P1, P2: a running monitor must set holds after a restore of etcd that has erased a voter change."""

import base64
import contextlib
import http.client
import http.server
import re
import signal
import ssl
import threading
import time

import pytest

from cluster import harness
from cluster.deployment import MONITORS, NODES
from cluster.harness import wait_until
from cluster.known_issues import mark_known_issue
from cluster.test_holds_after_etcd_election import DeploymentWithThreeEtcdMembers
from cluster.test_new_monitor_after_restore import WARM_UP_TIME_S
from cluster.test_restore_beneath_running_monitor import PROXY_PORT, SYNC_DELAY_S, RestorableDeployment
from promises.markers import requires_rounds

pytestmark = requires_rounds

SESSION_TIMEOUT_S = 2


class DeploymentWithIsolableEtcdMember(RestorableDeployment, DeploymentWithThreeEtcdMembers):
    def __init__(self, network):
        super().__init__(network)
        self.etcd_names = ["etcd-0", "etcd-1"]
        self.etcd_url = ",".join(map(self.get_client_url, range(3)))
        self.group_ids["etcd-2"] = max(self.group_ids.values()) + 1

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
        time.sleep(2 * SESSION_TIMEOUT_S)
        deployment.restore_etcd()
        network.load_firewall_rules("flush chain inet etcd client\n")
        deployment.assert_replaced_value_is_not_served()


@pytest.mark.parametrize(
    ("delay_s", "is_copy_current"),
    [
        (SESSION_TIMEOUT_S, True),
        (0, False),
        pytest.param(0, True, marks=mark_known_issue("no revision decreases", is_certain=False)),
    ],
)
def test_a_restore_within_the_session_timeout_loses_no_write(network, delay_s, is_copy_current):
    with RestorableDeployment(network) as deployment:
        deployment.start_voter_change()
        deployment.clear_sync_delays()
        deployment.cut_only(([NODES[deployment.row["primary"]]], [MONITORS[2]]))
        time.sleep(SYNC_DELAY_S * 0.45)
        deployment.signal_processes(signal.SIGSTOP, *MONITORS[:2])  # Their sockets buffer the primary's request.
        time.sleep(SYNC_DELAY_S * 0.35)  # The followers acknowledge the mark, and no session expires.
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
        time.sleep(SESSION_TIMEOUT_S)
        deployment.restore_etcd()
        deployment.is_buffering = False
        if not is_delivered:
            deployment.delayed_append = None
        deployment.processes[MONITORS[2]].send_signal(signal.SIGCONT)
        deployment.assert_replaced_value_is_not_served()
