"""P81: access keys share a gateway's memory and connections, however long their clients keep them."""

import contextlib
import dataclasses
import select

import pytest

from cluster.harness import wait_until
from s3.endpoint import MIB, add_key, format_header, generate_bytes, run_gateway_with_metrics

MAX_CONNECTIONS = 8
CLIP = generate_bytes(16 * MIB)


def start_request(stack, endpoint, method, target, headers):
    connection = stack.enter_context(endpoint.connect())
    connection.sendall(format_header(method, target, endpoint.sign_request(method, target, headers)[0]))
    return connection


def list_readable(connections):
    return select.select(connections, [], [], 0)[0]


@contextlib.contextmanager
def start_gateway(cluster, key_count, *options):
    """Yields an exit stack, an endpoint for each of `key_count` new access keys, and the metrics."""
    keys = [add_key(cluster) for _ in range(key_count)]
    options += ("--stall-timeout-s=600", "--request-timeout-s=20", "--cache-mib=0")
    with run_gateway_with_metrics(cluster, *options, thread_count=2) as (endpoint, _, read_metric):
        with contextlib.ExitStack() as stack:
            wait_until(lambda: read_metric("connections") == 0, "the startup probe to end")
            endpoints = [dataclasses.replace(endpoint, access_key=key, secret_key=secret) for key, secret in keys]
            yield stack, endpoints, read_metric


@pytest.mark.parametrize("headers", [{"Content-Length": str(64 * MIB)}, {"Transfer-Encoding": "chunked"}])
def test_stalled_uploads_of_several_keys_yield_their_memory(s3_cluster, bucket, headers):
    with start_gateway(s3_cluster, 4, "--memory-budget-mib=64") as (stack, (owner, *uploaders), read_metric):
        connections = []
        for uploader in uploaders:
            connections += [start_request(stack, uploader, "PUT", f"/{bucket}/slow", headers) for _ in range(16)]
        wait_until(lambda: read_metric("memory_waiting_requests") >= 30, "the uploads to exhaust their share")
        is_chunked = "Transfer-Encoding" in headers
        own_headers = headers if is_chunked else {"Content-Length": str(len(CLIP))}
        own_connection = start_request(stack, owner, "PUT", f"/{bucket}/a", own_headers)
        own_connection.sendall(b"4\r\ndata\r\n0\r\n\r\n" if is_chunked else CLIP)
        assert own_connection.recv(12) == b"HTTP/1.1 200"
        assert all(connection.recv(12) == b"HTTP/1.1 503" for connection in list_readable(connections))


def test_slow_viewers_of_one_key_stay_connected_beside_another_key(s3_cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="clip", Body=CLIP)
    with start_gateway(s3_cluster, 2, "--memory-budget-mib=160") as (stack, (owner, viewer), read_metric):
        assert owner.send_signed("PUT", f"/{bucket}/thumbnail", {}, b"data")[0] == 200
        connections = [start_request(stack, viewer, "GET", f"/{bucket}/clip", {}) for _ in range(90)]
        wait_until(lambda: read_metric("memory_waiting_requests") + len(list_readable(connections)) == 90, "the gets")
        admitted = list_readable(connections)
        assert owner.send_signed("PUT", f"/{bucket}/a", {}, CLIP)[0] == 200
        assert owner.send_signed("GET", f"/{bucket}/a", {}) == (200, CLIP)
        for connection in admitted:
            with connection.makefile("rb") as response:
                while response.readline() != b"\r\n":
                    pass
                assert response.read(len(CLIP)) == CLIP


@pytest.mark.parametrize("state", ["silent", "idle", "uploading"])
def test_connections_of_the_largest_holder_yield_their_slots(s3_cluster, bucket, state):
    with start_gateway(s3_cluster, 2, f"--max-connections={MAX_CONNECTIONS}") as (stack, (owner, other), read_metric):

        def start_head(endpoint):
            connection = start_request(stack, endpoint, "HEAD", f"/{bucket}", {})
            return connection, connection.recv(4096)[:12]

        def start_upload():
            headers = {"Content-Length": "4", "Expect": "100-continue"}
            connection = start_request(stack, other, "PUT", f"/{bucket}/slow", headers)
            assert connection.recv(4096).startswith(b"HTTP/1.1 100")
            return connection

        connect = {"silent": lambda: stack.enter_context(other.connect()), "idle": lambda: start_head(other)[0]}
        held = [connect.get(state, start_upload)() for _ in range(MAX_CONNECTIONS)]
        # These have no slot, and would make the gateway drop every new connection.
        excess = [stack.enter_context(other.connect()) for _ in range(MAX_CONNECTIONS)]
        wait_until(lambda: len(list_readable(excess)) == len(excess), "the silent connections without a slot to close")
        share = MAX_CONNECTIONS // 2
        assert [start_head(owner)[1] for _ in range(share + 1)] == [b"HTTP/1.1 200"] * share + [b"HTTP/1.1 503"]
        wait_until(lambda: len(list_readable(held)) >= share, "the largest holder to yield")
        wait_until(lambda: read_metric("connections") == MAX_CONNECTIONS, "the refused connections to close")
        assert len(list_readable(held)) == share
