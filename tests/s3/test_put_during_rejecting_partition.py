"""A put that is open while a firewall resets the connections between its gateway and the nodes."""

import contextlib
import time

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import kill_child
from s3.endpoint import Endpoint, find_free_port, generate_bytes, is_listening
from s3.test_slow_transfers import PIECE_SIZE, list_staged_files, read_response, start_request

GATEWAY_GROUP_ID = 54321
MAX_PARTITION_S = 25  # Half of the request timeout of 50 s.


@pytest.mark.parametrize("verdict", ["reject with tcp reset", "reject"])
def test_put_outlives_a_partition_that_resets_connections(network, start_cluster, verdict):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    network.load_firewall_rules(
        "add table inet fault\n"
        "add chain inet fault output { type filter hook output priority 0; }\n"
        f"add rule inet fault output meta skgid {GATEWAY_GROUP_ID} ct mark set 1\n"
    )
    endpoint, address = Endpoint.from_cluster(cluster), f"{cluster.get_host()}:{find_free_port(cluster)}"
    endpoint.url = f"http://{address}"
    with contextlib.ExitStack() as stack:
        options = ("--listen", address, "--threads=1", "--stall-timeout-s=120")  # The body pauses during the partition.
        gateway = cluster.start_command("gateway", *options, group=GATEWAY_GROUP_ID)
        stack.callback(kill_child, gateway)
        wait_until(lambda: is_listening(endpoint.get_address()), "gateway start")
        s3, data = endpoint.create_client(), generate_bytes(3 * PIECE_SIZE)
        s3.create_bucket(Bucket="clips")
        upload = stack.enter_context(start_request(endpoint, "PUT", "/clips/clip", {"Content-Length": str(len(data))}))
        upload.sendall(data[:2 * PIECE_SIZE])
        wait_until(lambda: sum(path.stat().st_size > PIECE_SIZE for path in list_staged_files(cluster)) == 3, "staging")

        network.load_firewall_rules(f"add rule inet fault output ct mark 1 tcp sport 20000-20002 {verdict}\n")
        deadline = time.monotonic() + MAX_PARTITION_S
        wait_until(lambda: not list_staged_files(cluster) or time.monotonic() > deadline, "end of the partition")
        network.clear_firewall_rules()

        with contextlib.suppress(ConnectionError):  # The gateway may answer before the end of the body.
            upload.sendall(data[2 * PIECE_SIZE:])
        response = read_response(upload)
        assert_promise(response.status == 200, response.read())
        assert s3.get_object(Bucket="clips", Key="clip")["Body"].read() == data
