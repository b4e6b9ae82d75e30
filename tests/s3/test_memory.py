"""A gateway's memory budget, and its limits of address space and descriptors."""

import contextlib
import os
import resource
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster.harness import TESTED_BINARY, wait_until
from s3.endpoint import MIB, format_header, generate_bytes, run_gateway_with_metrics

CLIP = generate_bytes(12 * MIB)
THUMBNAIL = generate_bytes(4096)


@pytest.fixture
def targets(s3, bucket):
    s3.put_object(Bucket=bucket, Key="clip", Body=CLIP)
    s3.put_object(Bucket=bucket, Key="thumbnail", Body=THUMBNAIL)
    return f"/{bucket}/clip", f"/{bucket}/thumbnail"


@contextlib.contextmanager
def start_gateway(cluster, *options):
    """Yields the endpoint, the pid, a function that reads a metric, and a stack for connections."""
    with run_gateway_with_metrics(cluster, *options) as gateway, contextlib.ExitStack() as connections:
        yield *gateway, connections


def start_stalled_request(endpoint, connections, method, target, headers):
    connection = connections.enter_context(socket.socket())
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect(endpoint.get_address())
    connection.sendall(format_header(method, target, endpoint.sign_request(method, target, headers)[0]))


def test_transfers_wait_for_the_budget_and_small_requests_do_not(s3_cluster, targets):
    clip, thumbnail = targets
    with start_gateway(s3_cluster, "--memory-budget-mib=16") as (endpoint, _, read_metric, connections):
        start_stalled_request(endpoint, connections, "PUT", clip, {"Content-Length": str(64 * MIB)})
        wait_until(lambda: read_metric("memory_reserved_bytes") > 7 * MIB, "the upload to get its memory")
        with ThreadPoolExecutor(4) as pool:
            download = pool.submit(endpoint.send_signed, "GET", clip, {})
            tail = pool.submit(endpoint.send_signed, "GET", clip, {"Range": f"bytes={MIB}-"})
            upload = pool.submit(endpoint.send_signed, "PUT", f"{clip}-new", {}, CLIP)
            copy = pool.submit(endpoint.send_signed, "PUT", f"{clip}-copy", {"x-amz-copy-source": clip})
            wait_until(lambda: read_metric("memory_waiting_requests") == 4, "the transfers to wait")
            assert endpoint.send_signed("PUT", thumbnail, {}, THUMBNAIL)[0] == 200
            assert endpoint.send_signed("GET", thumbnail, {}) == (200, THUMBNAIL)
            assert endpoint.send_signed("GET", clip, {"Range": "bytes=0-199999"}) == (206, CLIP[:200_000])
            assert endpoint.send_signed("GET", clip.rsplit("/", 1)[0], {})[0] == 200
            connections.close()
            assert (download.result(), tail.result()) == ((200, CLIP), (206, CLIP[MIB:]))
            assert (upload.result()[0], copy.result()[0]) == (200, 200)
        for suffix in ("-new", "-copy"):
            assert endpoint.send_signed("GET", clip + suffix, {}) == (200, CLIP)
        wait_until(lambda: read_metric("memory_reserved_bytes") == 0, "all memory to be released")


def test_request_that_gets_no_memory_is_refused_at_its_timeout(s3_cluster, targets):
    clip, _ = targets
    options = ("--memory-budget-mib=16", "--request-timeout-s=1")
    with start_gateway(s3_cluster, *options) as (endpoint, _, read_metric, connections):
        start_stalled_request(endpoint, connections, "PUT", clip, {"Content-Length": str(64 * MIB)})
        wait_until(lambda: read_metric("memory_reserved_bytes") > 7 * MIB, "the upload to get its memory")
        status, body = endpoint.send_signed("PUT", clip, {"Content-Length": str(8 * MIB)})
        assert status == 503 and b"SlowDown" in body and b"memory budget" in body


def test_fields_of_forms_count_against_the_budget(s3_cluster, bucket):
    """The connections' share is 4 MiB, and a form that stalls before its file reserves 120 KiB of it."""
    part = '--a\r\nContent-Disposition: form-data; name="key"\r\n\r\n' + "a" * 19_000
    headers = {"Host": "localhost", "Content-Type": "multipart/form-data; boundary=a", "Content-Length": "30000"}
    with start_gateway(s3_cluster, "--memory-budget-mib=16") as (endpoint, _, read_metric, connections):
        connections.enter_context(endpoint.connect())  # Leaves room for a further connection, but not for its form.
        form_count = (4096 - 24) // 120
        for _ in range(form_count):
            connection = connections.enter_context(endpoint.connect())
            connection.sendall(format_header("POST", f"/{bucket}", headers) + part.encode())
        wait_until(lambda: read_metric("memory_reserved_bytes") == (24 + form_count * 120) * 1024, "the reservations")
        status, body = endpoint.send_request("POST", f"/{bucket}", headers, part.encode())
        assert status == 503 and b"no room for a form" in body
        connections.close()
        wait_until(lambda: read_metric("memory_reserved_bytes") == 0, "all memory to be released")


def test_slow_readers_do_not_exhaust_the_address_space(s3_cluster, targets):
    clip, thumbnail = targets
    with start_gateway(s3_cluster) as (endpoint, pid, read_metric, connections):
        mapped_size = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()
        resource.prlimit(pid, resource.RLIMIT_AS, (mapped_size + 200 * MIB,) * 2)
        for _ in range(250):
            start_stalled_request(endpoint, connections, "GET", clip, {})
        wait_until(lambda: read_metric("memory_waiting_requests") > 200, "most downloads to wait")
        assert endpoint.send_signed("GET", thumbnail, {}) == (200, THUMBNAIL)
        connections.close()
        assert endpoint.send_signed("GET", clip, {}) == (200, CLIP)


@pytest.mark.parametrize("limit, expected", [("unlimited", "true"), (1024 * MIB, "false")])
def test_heap_is_retained_unless_the_address_space_is_limited(limit, expected):
    """Without `retain` all threads wait for the mapping of each slab, so a burst of connections stalls a gateway."""
    command = ["prlimit", f"--as={limit}", TESTED_BINARY, "gateway", "--help"]
    environment = os.environ | {"MALLOC_CONF": "stats_print:true"}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert f"opt.retain: {expected}" in result.stderr


def test_connections_leave_descriptors_for_the_nodes(s3_cluster, targets):
    clip, _ = targets
    with start_gateway(s3_cluster) as (endpoint, pid, read_metric, connections):
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (128, 128))
        first = connections.enter_context(endpoint.connect())
        for _ in range(200):
            connections.enter_context(endpoint.connect())
        wait_until(lambda: read_metric("dropped_connections_total") >= 201 - 64, "the excess to be dropped")
        # The first large upload opens further connections to the nodes.
        headers, _ = endpoint.sign_request("PUT", clip, {"Content-Length": str(len(CLIP))})
        first.sendall(format_header("PUT", clip, headers) + CLIP)
        assert first.recv(4096).split()[1] == b"200"
