"""A commit is delayed or damaged between a monitor and etcd."""

import base64
import http.client
import http.server
import json
import re
import threading
import time

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OUTCOME_UNKNOWN

ETCD_PORT = 19010
PROXY_PORT = 18010


class EtcdProxy(http.server.ThreadingHTTPServer):
    """Passes requests to one member of etcd. `edit_commit` gets the puts of each commit first, and may block. If
    it returns true, the reply is dropped."""

    def __init__(self, host):
        super().__init__((host, PROXY_PORT), ForwardingHandler)
        self.edit_commit = lambda puts: None
        self.reply_delay_s = 0.0

    def handle_error(self, request, client_address):
        """A monitor closes the connection of a request that has timed out."""


class ForwardingHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        puts = [operation["request_put"] for operation in request.get("success", []) if "request_put" in operation]
        is_commit = puts and base64.b64decode(puts[0]["key"]).endswith(b"/head")
        drops_reply = is_commit and self.server.edit_commit(puts)
        connection = http.client.HTTPConnection(self.server.server_address[0], ETCD_PORT)
        connection.request("POST", self.path, json.dumps(request))
        response = connection.getresponse()
        body = response.read()
        connection.close()
        if drops_reply:
            self.close_connection = True
            return
        time.sleep(self.server.reply_delay_s)
        self.send_response(response.status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


def restart_monitors(cluster):
    for action in ("kill", "restart"):
        for index in range(3):
            cluster.apply_fault(action, f"monitor:{index}")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=4, groups=4)


@pytest.fixture
def proxy(cluster):
    with EtcdProxy(cluster.get_host()) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        setting = f'endpoints = ["http://{cluster.get_host()}:{PROXY_PORT}"]'
        cluster.config_path.write_text(re.sub(r"endpoints = \[[^]]*]", setting, cluster.config_path.read_text()))
        restart_monitors(cluster)
        cluster.wait_until_clean()
        yield server
        server.shutdown()


def test_a_command_whose_commit_is_delayed_reports_an_unknown_outcome(cluster, proxy):
    is_released = threading.Event()
    proxy.edit_commit = lambda puts: not is_released.wait()
    result = cluster.run("drain", "node:3", "--timeout-s", 3, check=False)
    is_released.set()
    cluster.run("maintenance", "on", "--timeout-s", 60)
    is_drained = not cluster.get_node_status(3)["in"]
    assert result.returncode != 0
    assert_promise(result.returncode == OUTCOME_UNKNOWN or not is_drained, result)


def test_a_change_succeeds_while_etcd_answers_slowly(cluster, proxy):
    proxy.reply_delay_s = 0.8
    result = cluster.run("drain", "node:3", "--timeout-s", 100, check=False)
    assert_promise(result.returncode == 0, result)


@pytest.mark.parametrize("put_index", [0, 1], ids=["head", "record"])
@pytest.mark.parametrize("field", ["key", "value"])
@pytest.mark.parametrize("drops_reply", [False, True], ids=["answered", "unanswered"])
def test_a_bit_that_flips_in_a_commit_is_repaired(cluster, proxy, put_index, field, drops_reply):
    flipped_puts = []

    def flip_bit(puts):
        if not flipped_puts:
            data = bytearray(base64.b64decode(puts[put_index][field]))
            data[-1] ^= 1
            puts[put_index][field] = base64.b64encode(data).decode()
            flipped_puts.append(puts)
            return drops_reply
        return False

    proxy.edit_commit = flip_bit
    cluster.run("throttle", "50MB", "--timeout-s", 60)
    assert flipped_puts
    restart_monitors(cluster)

    def get_store_state():
        result = cluster.run("status", "--json", check=False)
        state = json.loads(result.stdout).get("map_store", "corrupted" if b"etcd" in result.stderr else "unavailable")
        return state not in ("unavailable", "unverified") and state

    assert_promise(wait_until(get_store_state, "the monitors read etcd") == "ok", "etcd holds a damaged commit")
    assert cluster.run_json("status")["recovery_bytes_per_s"] == 50_000_000
