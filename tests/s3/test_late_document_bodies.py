"""A client that delays the body of a bucket's document does not delay ListBuckets."""

import contextlib
import select
import socket

import pytest

from cluster.harness import TIMEOUT_S
from s3.endpoint import format_header, run_gateway


@pytest.mark.long
@pytest.mark.parametrize("document", ["lifecycle", "cors"])
def test_list_buckets_passes_puts_without_their_bodies(s3_cluster, bucket, document):
    target = f"/{bucket}?{document}"
    with run_gateway(s3_cluster, "--memory-budget-mib=64") as (gateway, _), contextlib.ExitStack() as stack:
        for _ in range(4):
            connection = stack.enter_context(socket.create_connection(gateway.get_address(), TIMEOUT_S))
            headers, _ = gateway.sign_request("PUT", target, {"Content-Length": "200", "Expect": "100-continue"})
            connection.sendall(format_header("PUT", target, headers))
            assert connection.recv(1024).startswith(b"HTTP/1.1 100"), "the put has not got its memory"
            assert gateway.send_signed("GET", "/", {}, b"")[0] == 200
            assert not select.select([connection], [], [], 0)[0], "ListBuckets has waited for the timeout of the put"
