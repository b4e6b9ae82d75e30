"""Transfers that outlast restarts and timeouts, and uploads that are abandoned."""

import http.client
import subprocess
import time

import pytest

from cluster.harness import TIMEOUT_S, Cluster, wait_until
from cluster.processes import kill_child
from s3.endpoint import MIB, Endpoint, format_header, generate_bytes, run_gateway

PIECE_SIZE = 7 * MIB  # More than the buffers of the gateway and the client library hold.


def start_request(endpoint, method, target, headers):
    connection = endpoint.connect()
    connection.sendall(format_header(method, target, endpoint.sign_request(method, target, headers)[0]))
    return connection


def read_response(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response


def list_staged_files(cluster):
    return list(cluster.directory.glob("node-*/data/staging/*"))


@pytest.mark.parametrize("node_count", [3, 6])
def test_transfers_outlive_a_rolling_restart_and_a_lost_disk(node_count):
    with Cluster() as cluster:
        cluster.start(nodes=node_count, groups=6, s3=True)
        endpoint = Endpoint.from_cluster(cluster)
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        steps = [(action, f"rack:{rack}") for rack in range(3) for action in ("stop", "restart")]
        steps[2:2] = [("kill", "node:2"), ("wipe", "node:2"), ("restart", "node:2")]
        data = generate_bytes((len(steps) + 1) * PIECE_SIZE)
        s3.put_object(Bucket="clips", Key="old", Body=data)
        command = cluster.start_command("put", "native", "-", stdin=subprocess.PIPE)
        try:
            with (start_request(endpoint, "PUT", "/clips/new", {"Content-Length": str(len(data))}) as upload,
                  start_request(endpoint, "GET", "/clips/old", {}) as connection):
                download = read_response(connection)
                for index, step in enumerate([None, *steps]):
                    if step:
                        cluster.apply_fault(*step)
                        if step[0] == "restart":
                            cluster.wait_until_clean()
                    piece = data[index * PIECE_SIZE:(index + 1) * PIECE_SIZE]
                    upload.sendall(piece)
                    command.stdin.write(piece)
                    assert download.read(PIECE_SIZE) == piece
                assert read_response(upload).status == 200
            command.stdin.close()
            assert command.wait(TIMEOUT_S) == 0
        finally:
            kill_child(command)
        assert s3.get_object(Bucket="clips", Key="new")["Body"].read() == data
        assert cluster.get_object("native") == data


def test_abandoned_upload_frees_its_space(s3_cluster, endpoint, bucket):
    with start_request(endpoint, "PUT", f"/{bucket}/a", {"Content-Length": str(2 * PIECE_SIZE)}) as upload:
        upload.sendall(bytes(PIECE_SIZE))
        wait_until(lambda: list_staged_files(s3_cluster), "the nodes stage the upload")
    wait_until(lambda: not list_staged_files(s3_cluster), "the nodes discard the upload", timeout_s=15)


def test_steady_slow_download_is_not_cut_off(s3_cluster, s3, bucket):
    data = generate_bytes(16 * MIB)
    s3.put_object(Bucket=bucket, Key="a", Body=data)
    with run_gateway(s3_cluster, "--stall-timeout-s=2") as (other, _):
        with start_request(other, "GET", f"/{bucket}/a", {}) as connection:
            download = read_response(connection)
            received = b""
            for _ in range(50):
                received += download.read(24_000)
                time.sleep(0.1)
            assert received + download.read() == data
