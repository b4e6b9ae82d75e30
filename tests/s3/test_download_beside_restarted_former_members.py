"""An open download of a deleted object outlives a drain of its nodes, and their restarts."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from s3.endpoint import MIB, Endpoint, format_header, generate_bytes


def read_response(connection, response, finished):
    """Reads 200 KB a second until `finished` is set."""
    while chunk := connection.recv(MIB if finished.is_set() else 20_000):
        response.extend(chunk)
        finished.wait(0.1)


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_download_of_a_deleted_object_completes(start_cluster, has_trigger):
    cluster, data = start_cluster(groups=1, s3=True), generate_bytes(24 * MIB)
    endpoint, response, finished = Endpoint.from_cluster(cluster), bytearray(), threading.Event()
    for target, body in (("/clips", b""), ("/clips/clip", data)):
        assert endpoint.send_signed("PUT", target, {}, body)[0] == 200
    cluster.wait_until_clean()
    with socket.socket() as connection, ThreadPoolExecutor(1) as pool:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.settimeout(70)
        connection.connect(endpoint.get_address())
        headers, _ = endpoint.sign_request("GET", "/clips/clip", {})
        connection.sendall(format_header("GET", "/clips/clip", {**headers, "Connection": "close"}))
        reader = pool.submit(read_response, connection, response, finished)
        try:
            wait_until(lambda: response.startswith(b"HTTP/1.1 200"), "the download starts")
            assert endpoint.send_signed("DELETE", "/clips/clip", {})[0] == 204
            holders = [f"node:{node}" for node in cluster.run_json("locate", "any")["voters"]]
            cluster.run("drain", *holders)
            cluster.wait_until_clean()
            for holder in holders:
                for action in ("stop", "restart") if has_trigger else ():
                    cluster.apply_fault(action, holder)
                cluster.wait_until_clean()
                time.sleep(2)
            time.sleep(6)
        finally:
            finished.set()
        reader.result()
    assert_promise(response.endswith(data), f"received {len(response)} of over {len(data)} bytes")
