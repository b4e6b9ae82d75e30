"""The gateway's cache beside concurrent writers, and clients that stall or disconnect."""

import contextlib
import hashlib
import http.client
import os
import random
import signal
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import TIMEOUT_S, wait_until
from s3.endpoint import (
    MIB,
    Endpoint,
    add_key,
    format_header,
    format_public_policy,
    generate_bytes,
    run_gateway_with_metrics,
    start_upload,
)
from s3.test_versioning import enable_versioning
from s3.test_versioning_under_faults import NODE_COUNT, inject_faults

BLOCK_SIZE = 256 * 1024


def send_get(endpoint, target, headers=None, receive_buffer_size=None):
    """Returns a socket on which a GET has been sent."""
    connection = socket.socket()
    if receive_buffer_size:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_size)
    connection.settimeout(TIMEOUT_S)
    connection.connect(endpoint.get_address())
    connection.sendall(format_header("GET", target, endpoint.sign_request("GET", target, headers or {})[0]))
    return connection


def read_header(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response


def enable_reset_on_close(connection):
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


@pytest.mark.parametrize("thread_count", [1, 4])
def test_gateway_survives_clients_that_disconnect_from_cached_responses(s3_cluster, s3, bucket, thread_count):
    data, target, generator = generate_bytes(6 * MIB), f"/{bucket}/clip", random.Random(0)
    s3.put_object(Bucket=bucket, Key="clip", Body=data)
    gateway = run_gateway_with_metrics(s3_cluster, "--cache-mib=32", thread_count=thread_count)
    with gateway as (endpoint, _, read_metric):
        for index in range(200):
            with send_get(endpoint, target) as connection:
                if index % 2:
                    connection.shutdown(socket.SHUT_WR)
                if index % 3:
                    connection.recv(generator.randrange(1, MIB), socket.MSG_WAITALL)
                if index % 5 == 0:
                    enable_reset_on_close(connection)
        assert endpoint.send_signed("GET", target, {}) == (200, data)
        assert read_metric("cache_served_bytes_total") > 50 * len(data)
        wait_until(lambda: read_metric("cache_pinned_bytes") == 0, "no pinned bytes")


def test_unread_socket_buffers_keep_their_bytes_after_eviction(s3_cluster, s3, bucket):
    """Each response fits into its socket's send buffer, so the gateway unpins blocks that the kernel still uses."""
    contents = [generate_bytes(BLOCK_SIZE + 70_001, seed) for seed in range(40)]
    with contextlib.ExitStack() as stack:
        endpoint, _, read_metric = stack.enter_context(run_gateway_with_metrics(s3_cluster, "--cache-mib=1"))
        connections = []
        for index, data in enumerate(contents):
            s3.put_object(Bucket=bucket, Key=str(index), Body=data)
            assert endpoint.send_signed("GET", f"/{bucket}/{index}", {}) == (200, data)
            connections.append(stack.enter_context(send_get(endpoint, f"/{bucket}/{index}")))
            connections[-1].recv(1, socket.MSG_PEEK)
        assert read_metric("cache_evicted_bytes_total") > 10 * len(contents[0])
        for connection, data in zip(connections, contents):
            assert read_header(connection).read() == data


def test_cached_object_follows_access_rules_and_the_recreation_of_its_bucket(s3_cluster, s3, bucket):
    target, other_key = f"/{bucket}/clip", add_key(s3_cluster, "--bucket", f"{bucket}/other/")
    with run_gateway_with_metrics(s3_cluster, "--cache-mib=32", thread_count=2) as (endpoint, _, read_metric):
        client = endpoint.create_client()
        for seed in range(3):
            data = generate_bytes(2 * BLOCK_SIZE, seed)
            s3.put_object(Bucket=bucket, Key="clip", Body=data)
            for _ in range(4):
                assert endpoint.send_signed("GET", target, {}) == (200, data)
            assert read_metric("cache_served_bytes_total") >= 3 * (seed + 1) * len(data)
            assert endpoint.send_request("GET", target, {})[0] == 403
            assert Endpoint(endpoint.url, *other_key).send_signed("GET", target, {})[0] == 403
            assert endpoint.send_signed("GET", target, {"If-Match": '"0"'})[0] == 412
            client.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "other/*"))
            assert endpoint.send_request("GET", target, {})[0] == 403
            s3.delete_object(Bucket=bucket, Key="clip")
            s3.delete_bucket(Bucket=bucket)
            assert endpoint.send_signed("GET", target, {})[0] == 404
            s3.create_bucket(Bucket=bucket)
            assert endpoint.send_signed("GET", target, {})[0] == 404


class KeyHistory:
    """The writes of one key by one writer. A content of None is a delete."""

    def __init__(self, key):
        self.key = key
        self.contents = [None]
        self.etags = [None]
        self.acknowledged_index = 0

    def write_next(self, s3, bucket, generator):
        size = generator.choice([0, 1, 70_000, BLOCK_SIZE, BLOCK_SIZE + 1, 700_001, 700_001, MIB, 2 * MIB + 3])
        action = generator.choices(["put", "complete", "delete"], [10, 2, 1])[0]
        parts = [generator.randbytes(5 * MIB + 1)] * (action == "complete") + [generator.randbytes(size)]
        digests = [hashlib.md5(part) for part in parts]
        multipart_etag = hashlib.md5(b"".join(digest.digest() for digest in digests)).hexdigest() + "-2"
        self.etags.append(f'"{multipart_etag if action == "complete" else digests[0].hexdigest()}"')
        self.contents.append(None if action == "delete" else b"".join(parts))
        if action == "put":
            s3.put_object(Bucket=bucket, Key=self.key, Body=parts[0])
        elif action == "complete":
            s3.complete_multipart_upload(**start_upload(s3, bucket, self.key, parts)[1])
        else:
            s3.delete_object(Bucket=bucket, Key=self.key)
        self.acknowledged_index += 1

    def verify_read(self, endpoint, bucket, generator):
        first = generator.choice([0, 0, 0, 1, BLOCK_SIZE - 1, BLOCK_SIZE, generator.randrange(6 * MIB)])
        last = first + generator.choice([0, BLOCK_SIZE, 65_535, generator.randrange(6 * MIB)])
        header, selection = generator.choice([
            ({}, slice(None)), ({"Range": f"bytes={first}-{last}"}, slice(first, last + 1)),
            ({"Range": f"bytes=-{last + 1}"}, slice(-last - 1, None)), ({"If-None-Match": '"0"'}, slice(None)),
        ])
        oldest_index = self.acknowledged_index
        with send_get(endpoint, f"/{bucket}/{self.key}", header, generator.choice([None, 32768])) as connection:
            if generator.random() < 0.2:
                return enable_reset_on_close(connection)
            with read_header(connection) as response:
                body = response.read()
        candidates = list(zip(self.etags[oldest_index:], self.contents[oldest_index:]))
        if response.status == 404:
            assert any(content is None for _, content in candidates)
        elif response.status == 416:
            assert any(content is not None and not content[selection] for _, content in candidates)
        else:
            assert response.status in (200, 206), body
            matches = [content for etag, content in candidates if etag == response.headers["ETag"]]
            assert any(content is not None and content[selection] == body for content in matches), header


@pytest.mark.long
@pytest.mark.cores(3)
@pytest.mark.parametrize("is_versioned", [False, True])
def test_reads_of_two_gateways_are_current_beside_writes_evictions_and_faults(start_cluster, is_versioned):
    cluster = start_cluster(nodes=NODE_COUNT, groups=8, s3=True)
    histories, faults_ended, bucket = [KeyHistory(f"clip-{index}") for index in range(6)], threading.Event(), "clips"

    def run_writer():
        generator = random.Random(0)
        while not faults_ended.wait(0.05):
            generator.choice(histories).write_next(s3, bucket, generator)

    def run_reader(seed):
        generator, read_count = random.Random(seed), 0
        while not faults_ended.wait(0.005):
            generator.choice(histories).verify_read(generator.choice(gateways)[0], bucket, generator)
            read_count += 1
        return read_count

    with contextlib.ExitStack() as stack:
        gateways = [
            stack.enter_context(run_gateway_with_metrics(cluster, *options, thread_count=3))
            for options in (["--cache-mib=4"], ["--cache-mib=16", "--max-node-connections=0"])
        ]
        s3 = gateways[0][0].create_client()
        s3.create_bucket(Bucket=bucket)
        if is_versioned:
            enable_versioning(s3, bucket)
        pool = stack.enter_context(ThreadPoolExecutor(13))
        writer, read_counts = pool.submit(run_writer), pool.map(run_reader, range(12))
        try:
            inject_faults(cluster, random.Random(is_versioned), 10)
        finally:
            faults_ended.set()
        writer.result()
        print(f"{sum(read_counts)} reads, {sum(history.acknowledged_index for history in histories)} writes")
        for _, _, read_metric in gateways:
            assert read_metric("cache_served_bytes_total") > 0 and read_metric("cache_evicted_bytes_total") > 0
            wait_until(lambda: read_metric("cache_pinned_bytes") == 0, "no pinned bytes")


def test_load_survives_the_disconnect_of_the_reader_that_started_it(start_cluster):
    cluster = start_cluster(nodes=3, groups=6, s3=True)
    s3, data = Endpoint.from_cluster(cluster).create_client(), generate_bytes(24 * MIB + 5)
    s3.create_bucket(Bucket="clips")
    with run_gateway_with_metrics(cluster, "--cache-mib=64", thread_count=4) as (endpoint, _, read_metric):
        for node in range(3):
            s3.put_object(Bucket="clips", Key=str(node), Body=data)
            assert endpoint.send_signed("GET", f"/clips/{node}", {}) == (200, data)
            with contextlib.ExitStack() as stack:
                with send_get(endpoint, f"/clips/{node}") as first_connection:
                    first_connection.recv(1)
                    connections = [stack.enter_context(send_get(endpoint, f"/clips/{node}")) for _ in range(4)]
                    enable_reset_on_close(first_connection)
                os.kill(cluster.get_pid(f"node-{node}"), signal.SIGKILL)
                for connection in connections:
                    assert read_header(connection).read() == data
            cluster.apply_fault("restart", f"node:{node}")
            cluster.wait_until_clean()
        wait_until(lambda: read_metric("cache_pinned_bytes") == 0, "no pinned bytes")


def test_gateway_stops_cleanly_while_a_load_waits_for_paused_nodes(start_cluster):
    cluster = start_cluster(nodes=3, groups=6, s3=True)
    s3, data = Endpoint.from_cluster(cluster).create_client(), generate_bytes(60 * MIB)
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="clip", Body=data)
    node_pids = [cluster.get_pid(f"node-{node}") for node in range(3)]
    with contextlib.ExitStack() as stack, run_gateway_with_metrics(cluster, "--cache-mib=128") as (endpoint, _, _):
        assert endpoint.send_signed("GET", "/clips/clip", {}) == (200, data)
        with send_get(endpoint, "/clips/clip") as connection:
            assert connection.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"
            for pid in node_pids:
                os.kill(pid, signal.SIGSTOP)
                stack.callback(os.kill, pid, signal.SIGCONT)
