"""Transfers through a gateway whose link to the nodes takes longer than the request timeout for 1 MiB."""

import contextlib
import http.client
import subprocess

import pytest

from cluster.known_issues import assert_promise
from cluster.test_slow_client_link import limit_later_connections, select_ports
from s3.endpoint import MIB, Endpoint, generate_bytes, run_gateway

PAYLOAD = generate_bytes(2 * MIB + 1)  # A smaller put is sent in smaller chunks.
TARGET = "/clips/clip"
TIMEOUT_S = 4


@pytest.mark.parametrize("rate", ["20mbit", "1500kbit"])
@pytest.mark.parametrize("method", ["PUT", "GET"])
def test_transfer_continues_while_a_chunk_moves(network, start_cluster, method, rate):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    select_ports("32768 49151")
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    writer = Endpoint.from_cluster(cluster)
    assert writer.send_signed("PUT", "/clips", {})[0] == 200
    assert writer.send_signed("PUT", TARGET, {}, PAYLOAD)[0] == 200  # Also connects the nodes.
    with run_gateway(cluster, f"--request-timeout-s={TIMEOUT_S}") as (endpoint, _):
        assert endpoint.send_signed("HEAD", TARGET, {})[0] == 200
        with contextlib.closing(http.client.HTTPConnection(*endpoint.get_address(), timeout=50)) as connection:
            connection.connect()  # Only the gateway's bulk connections, which it opens later, are limited.
            limit_later_connections(network, rate)
            headers = endpoint.sign_request(method, TARGET, {})[0]
            connection.request(method, TARGET, PAYLOAD if method == "PUT" else None, headers)
            response = connection.getresponse()
            body = response.read()
    select_ports("32768 49151")
    assert_promise(response.status == 200, body[:300])
    assert method == "PUT" or body == PAYLOAD
