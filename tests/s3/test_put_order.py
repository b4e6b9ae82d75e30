"""Overlapping puts of one key through one gateway take effect in the order in which their requests began to arrive."""

import contextlib
import socket
import ssl
import subprocess

import pytest

from cluster.harness import fetch_metrics, wait_until
from promises.faults import apply_faults
from s3.endpoint import Endpoint, create_certificate, find_free_port, format_header, run_gateway


@pytest.fixture(scope="module")
def s3_cluster(start_module_cluster):
    return start_module_cluster(nodes=3, s3=True, sync_delay_ms=8, network_delay_ms=1)


@pytest.mark.parametrize("has_tls", [False, True])
def test_put_that_begins_last_wins(s3_cluster, s3, bucket, tmp_path, has_tls):
    certificate, key = create_certificate(s3_cluster, tmp_path)
    options = ["--tls-certificate", certificate, "--tls-key", key] if has_tls else []
    context, target = ssl.create_default_context(cafile=certificate), f"/{bucket}/playlist"
    host = s3_cluster.get_host()
    with run_gateway(s3_cluster, *options, thread_count=4) as (gateway, _):
        headers, _ = gateway.sign_request("PUT", target, {"Content-Length": "4", "Expect": "100-continue"})
        for round_index in range(20):
            with contextlib.ExitStack() as stack:
                connections = [stack.enter_context(gateway.connect()) for _ in range(8)]
                for connection in connections:  # Otherwise a header waits until the handshake is acknowledged.
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if has_tls:
                    connections = [stack.enter_context(context.wrap_socket(connection, server_hostname=host))
                                   for connection in connections]
                for connection in reversed(connections):
                    connection.sendall(format_header("PUT", target, headers))
                for connection in connections:
                    assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
                for index, connection in enumerate(connections):
                    connection.sendall(b"%02d-%d" % (round_index, index))
                assert {connection.recv(12) for connection in connections} == {b"HTTP/1.1 200"}
            assert s3.get_object(Bucket=bucket, Key="playlist")["Body"].read() == b"%02d-0" % round_index


def test_put_whose_commit_fails_overtakes_nothing(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    Endpoint.from_cluster(cluster).create_client().create_bucket(Bucket="live")
    with run_gateway(cluster, "--request-timeout-s=2", thread_count=4) as (gateway, _):
        with contextlib.ExitStack() as stack:
            connections = [stack.enter_context(gateway.connect()) for _ in range(8)]
            headers, _ = gateway.sign_request("PUT", "/live/a", {"Content-Length": "4", "Expect": "100-continue"})
            for connection in connections:
                connection.sendall(format_header("PUT", "/live/a", headers))
                assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
            apply_faults(cluster, "pause", 0, 1, 2)
            for connection in connections:
                connection.sendall(b"data")
            assert {int(connection.recv(12)[9:]) for connection in connections} <= {500, 503}


@pytest.mark.parametrize("later_headers, expected_status", [
    ({"Content-MD5": "1B2M2Y8AsgTpgAmY7PhCfg=="}, 400),
    ({"If-None-Match": "*"}, 412),
    ({"x-amz-meta-a": "a" * 3000}, 400),
])
def test_refused_put_overtakes_nothing(s3_cluster, s3, bucket, later_headers, expected_status):
    target = f"/{bucket}/playlist"
    s3.put_object(Bucket=bucket, Key="playlist", Body=b"none")
    with run_gateway(s3_cluster, thread_count=4) as (gateway, _):
        for round_index in range(10):
            with contextlib.ExitStack() as stack:
                connections = [stack.enter_context(gateway.connect()) for _ in range(5)]
                for index, connection in enumerate(connections):
                    headers = {"Content-Length": "4", **(later_headers if index == 4 else {})}
                    connection.sendall(format_header("PUT", target, gateway.sign_request("PUT", target, headers)[0]))
                for index, connection in enumerate(connections):
                    connection.sendall(b"%02d-%d" % (round_index, index))
                assert [int(connection.recv(12)[9:]) for connection in connections] == [200] * 4 + [expected_status]
            assert s3.get_object(Bucket=bucket, Key="playlist")["Body"].read()[:3] == b"%02d-" % round_index


@pytest.mark.parametrize("is_versioned", [False, True])
def test_ffmpeg_leaves_its_last_playlist(s3_cluster, s3, bucket, tmp_path, is_versioned):
    """ffmpeg rewrites the playlist after each segment, on a new connection, and does not wait for the response."""
    def run_ffmpeg(*arguments):
        subprocess.run(["ffmpeg", "-nostdin", "-v", "error", *arguments], cwd=tmp_path, check=True)

    def count_answered_puts():
        lines = fetch_metrics(address).splitlines()
        return sum(float(line.split()[1]) for line in lines if line.startswith("kaskade_s3_requests_total"))

    if is_versioned:
        s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    segment_count, address = 30, f"{s3_cluster.get_host()}:{find_free_port(s3_cluster)}"
    run_ffmpeg("-f", "lavfi", "-i", f"testsrc=duration={segment_count}:size=64x48:rate=25", "-g", "25", "source.ts")
    with run_gateway(s3_cluster, "--metrics-address", address, thread_count=4) as (gateway, _):
        url = gateway.create_client().generate_presigned_url("put_object", {"Bucket": bucket, "Key": "a.m3u8"})
        for run_count in range(1, 11):
            run_ffmpeg("-i", "source.ts", "-c", "copy", "-f", "hls", "-hls_time", "1", "-hls_playlist_type", "event",
                       "-hls_segment_filename", "segment-%d.ts", "-method", "PUT", url)
            wait_until(lambda: count_answered_puts() >= run_count * segment_count, "all puts")
            playlist = s3.get_object(Bucket=bucket, Key="a.m3u8")["Body"].read()
            assert playlist.count(b"#EXTINF") == segment_count and b"#EXT-X-ENDLIST" in playlist
