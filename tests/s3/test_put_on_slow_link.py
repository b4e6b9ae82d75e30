"""A put through a gateway whose link to the nodes carries a chunk in half of the request timeout."""

import http.client
import subprocess

from cluster.known_issues import assert_promise
from cluster.test_slow_client_link import limit_later_connections, select_ports
from s3.endpoint import MIB, generate_bytes, run_gateway

PAYLOAD = generate_bytes(4 * MIB)
TIMEOUT_S = 6


def test_put_goes_on_while_its_bytes_move(network, start_cluster):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    select_ports("32768 49151")
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    cluster.put_object("connects-the-nodes", PAYLOAD)
    with run_gateway(cluster, f"--request-timeout-s={TIMEOUT_S}") as (endpoint, _):
        assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
        connection = http.client.HTTPConnection(*endpoint.get_address())
        connection.connect()  # Only the gateway's bulk connections, which it opens later, are limited.
        limit_later_connections(network, "3mbit")
        connection.request("PUT", "/clips/clip", PAYLOAD, endpoint.sign_request("PUT", "/clips/clip", {})[0])
        response = connection.getresponse()
        body = response.read()
        connection.close()
    # Control: the command succeeds on the same link with the same timeout.
    cluster.run("put", "control", "-", "--timeout-s", TIMEOUT_S, stdin=PAYLOAD)
    select_ports("32768 49151")
    assert_promise(response.status == 200, body)
