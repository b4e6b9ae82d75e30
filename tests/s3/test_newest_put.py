"""The newest put of a client that does not wait for responses, such as ffmpeg, is the one that stays."""

import time

import pytest

from cluster.harness import wait_until
from promises.preload import compile_library
from s3.endpoint import MIB, format_header, generate_bytes, run_gateway, run_gateway_with_metrics
from s3.test_clock_step import CLOCK_SOURCE

CHUNKED = {"Transfer-Encoding": "chunked"}


@pytest.fixture(scope="module")
def s3_cluster(start_module_cluster):
    return start_module_cluster(nodes=3, s3=True, sync_delay_ms=8, network_delay_ms=1)


def format_put(gateway, target, headers, body):
    if headers == CHUNKED:
        body = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
    return format_header("PUT", target, gateway.sign_request("PUT", target, headers)[0]) + body


def enable_versioning(s3, bucket):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})


@pytest.mark.parametrize("is_versioned", [False, True])
def test_long_playlist_that_ends_late_is_overtaken(s3_cluster, s3, bucket, is_versioned):
    if is_versioned:
        enable_versioning(s3, bucket)
    target, playlist = f"/{bucket}/playlist", generate_bytes(300_000)
    with run_gateway(s3_cluster, thread_count=4) as (gateway, _), gateway.connect() as earlier:
        request = format_put(gateway, target, CHUNKED, playlist[:-10])
        earlier.sendall(request[:-1000])
        with gateway.connect() as later:
            later.sendall(format_put(gateway, target, CHUNKED, playlist))
            assert later.recv(12) == b"HTTP/1.1 200"
        earlier.sendall(request[-1000:])
        assert earlier.recv(12) == (b"HTTP/1.1 503" if is_versioned else b"HTTP/1.1 200")
        assert gateway.send_signed("GET", target, {}) == (200, playlist)


@pytest.mark.parametrize("playlist_size, budget_mib", [(100, 1024), (150_000, 64)])
def test_timeout_spares_the_last_versioned_playlist(s3_cluster, s3, bucket, playlist_size, budget_mib):
    """One key commits about 60 versions a second, so the queue outlasts the timeout."""
    enable_versioning(s3, bucket)
    target = f"/{bucket}/playlist"
    options = ("--request-timeout-s=2", f"--memory-budget-mib={budget_mib}")
    with run_gateway_with_metrics(s3_cluster, *options, thread_count=2) as (gateway, _, read_metric):
        for index in range(400):
            playlist = b"%d" % index + bytes(playlist_size)
            with gateway.connect() as connection:
                connection.sendall(format_put(gateway, target, CHUNKED, playlist))
        wait_until(lambda: read_metric("connections") == 0, "all puts to end")
        assert gateway.send_signed("GET", target, {}) == (200, playlist)


@pytest.mark.parametrize("step", ["-= 600", "+= 600"])
def test_clock_step_does_not_reorder_puts(s3_cluster, bucket, tmp_path, monkeypatch, step):
    step_path, target = tmp_path / "step", f"/{bucket}/playlist"
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(CLOCK_SOURCE.replace("-= 600", step), tmp_path / "clock.so")))
    monkeypatch.setenv("CLOCK_STEP_FILE", str(step_path))
    with run_gateway(s3_cluster) as (gateway, _), gateway.connect() as earlier, gateway.connect() as later:
        monkeypatch.delenv("LD_PRELOAD")
        headers = {"Content-Length": "3", "Expect": "100-continue"}
        for connection in (earlier, later):
            connection.sendall(format_put(gateway, target, headers, b""))
            assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
            step_path.touch()
            time.sleep(0.1)
        for connection, body in ((later, b"new"), (earlier, b"old")):
            connection.sendall(body)
            assert connection.recv(12) == b"HTTP/1.1 200"
        assert gateway.send_signed("GET", target, {}) == (200, b"new")


def test_chunked_thumbnail_does_not_wait_behind_clips(s3_cluster, bucket):
    options = ("--memory-budget-mib=16", "--request-timeout-s=5")
    with run_gateway_with_metrics(s3_cluster, *options) as (gateway, _, read_metric), gateway.connect() as clip:
        clip.sendall(format_put(gateway, f"/{bucket}/clip", {"Content-Length": str(64 * MIB)}, b""))
        wait_until(lambda: read_metric("memory_reserved_bytes") > 7 * MIB, "the clip to get its memory")
        for size in (1, 4096, 128 * 1024):
            with gateway.connect() as connection:
                connection.sendall(format_put(gateway, f"/{bucket}/thumbnail", CHUNKED, generate_bytes(size)))
                assert connection.recv(12) == b"HTTP/1.1 200"
            assert gateway.send_signed("GET", f"/{bucket}/thumbnail", {}) == (200, generate_bytes(size))
