"""Requests that wait for an unavailable group: their slots, their cancellation and their timeout."""

import contextlib
import os
import re
import signal
import time

import pytest

from cluster.harness import REPOSITORY, fetch_metrics, wait_until
from install.test_monitoring import evaluate_rules
from s3.endpoint import find_free_port, format_header, run_gateway
from s3.measure_outage import BUCKET, send_request, start_outage

MAX_CONNECTIONS = 4
WAITING_REQUESTS = "kaskade_s3_waiting_requests"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=6, groups=32, s3=True)


@pytest.fixture(scope="module")
def outage(cluster):
    return start_outage(cluster, 80)


class Gateway:
    def __init__(self, endpoint, metrics_address, outage, connections):
        self.endpoint, self.metrics_address, self.connections = endpoint, metrics_address, connections
        self.unavailable_target = f"/{BUCKET}/{min(outage.unavailable_keys)}"
        self.available_target = f"/{BUCKET}/{min(set(outage.keys) - outage.unavailable_keys)}"

    def read_metric(self, pattern):
        values = re.findall(rf"^{pattern}\S* (\S+)$", fetch_metrics(self.metrics_address), re.MULTILINE)
        return sum(map(float, values))

    def count_responses(self, status):
        return self.read_metric(rf'kaskade_s3_requests_total\S*status="{status}"')

    def connect(self):
        return self.connections.enter_context(self.endpoint.connect())

    def start_request(self, method, target):
        connection = self.connect()
        headers, _ = self.endpoint.sign_request(method, target, {"Content-Length": "0"})
        connection.sendall(format_header(method, target, headers))
        return connection

    def fill_waiting_slots(self):
        connections = [self.start_request(method, self.unavailable_target) for method in ("GET", "HEAD", "PUT", "PUT")]
        wait_until(lambda: self.read_metric(WAITING_REQUESTS) == MAX_CONNECTIONS, "the requests to wait")
        return connections


@contextlib.contextmanager
def start_gateway(cluster, outage, *options):
    address = f"{cluster.get_host()}:{find_free_port(cluster)}"
    options += ("--metrics-address", address, f"--max-connections={MAX_CONNECTIONS}", "--sweep-interval-s=3600")
    with contextlib.ExitStack() as connections:
        endpoint, pid = connections.enter_context(run_gateway(cluster, *options, exit_code=-signal.SIGKILL))
        gateway = Gateway(endpoint, address, outage, connections)
        wait_until(lambda: gateway.read_metric("kaskade_s3_connections") == 0, "the startup probe to end")
        yield gateway
        os.kill(pid, signal.SIGKILL)


def read_status(connection):
    return int(connection.recv(4096).split()[1])


def test_waiting_requests_take_no_slots_and_are_bounded(cluster, outage):
    with start_gateway(cluster, outage) as gateway:
        gateway.fill_waiting_slots()
        assert send_request(gateway.endpoint, "GET", gateway.available_target, 20) == 200
        excess = gateway.start_request("GET", gateway.unavailable_target)
        assert read_status(excess) == 503
        assert gateway.count_responses(503) == 1
        assert gateway.read_metric(WAITING_REQUESTS) == MAX_CONNECTIONS


def test_disconnect_cancels_the_request(cluster, outage):
    with start_gateway(cluster, outage, "--request-timeout-s=3600") as gateway:
        for connection in gateway.fill_waiting_slots():
            connection.close()
        wait_until(lambda: gateway.read_metric("kaskade_s3_connections") == 0, "the connections to close")
        assert gateway.count_responses(499) == MAX_CONNECTIONS
        assert gateway.read_metric(WAITING_REQUESTS) == 0


def test_abandoned_requests_fire_the_error_alert(cluster, outage):
    with start_gateway(cluster, outage, "--request-timeout-s=3600") as gateway:

        def is_firing():
            port = int(gateway.metrics_address.split(":")[1])
            alerts = evaluate_rules(cluster, REPOSITORY / "packaging/alerts.yml", [port], "kaskade_s3_requests_total")
            return "KaskadeGatewayErrors" in alerts

        assert send_request(gateway.endpoint, "GET", gateway.available_target, 20) == 200
        assert not is_firing()
        for connection in gateway.fill_waiting_slots():
            connection.close()
        wait_until(lambda: gateway.count_responses(499) == MAX_CONNECTIONS, "the requests to be cancelled")
        assert is_firing()


def test_timeout_covers_all_steps_of_a_request(cluster, outage):
    with start_gateway(cluster, outage, "--request-timeout-s=1") as gateway:
        # If the keys waited for a whole timeout in turns of 32, they would take over half a minute.
        objects = [{"Key": gateway.unavailable_target.rsplit("/", 1)[1]}] * 1000
        start_time = time.monotonic()
        response = gateway.endpoint.create_client().delete_objects(Bucket=BUCKET, Delete={"Objects": objects})
        assert 0.8 <= time.monotonic() - start_time < 15
        assert len(response["Errors"]) == len(objects)
        assert all(re.search("no progress for 1 s|timeout", error["Message"]) for error in response["Errors"])


def test_every_refusal_is_counted(cluster, outage):
    with start_gateway(cluster, outage) as gateway:
        connections = [gateway.connect() for _ in range(2 * MAX_CONNECTIONS + 1)]
        assert connections.pop().recv(1) == b""
        request = b"GET / HTTP/1.1\r\nHost: gateway\r\n\r\n"
        for connection in connections:
            connection.sendall(b"not HTTP\r\n\r\n" if connection is connections[0] else request)
        assert list(map(read_status, connections)) == [400] + [403] * (MAX_CONNECTIONS - 1) + [503] * MAX_CONNECTIONS
        assert [gateway.count_responses(status) for status in (400, 503)] == [1, MAX_CONNECTIONS]
        assert gateway.read_metric("kaskade_s3_dropped_connections_total") == 1
