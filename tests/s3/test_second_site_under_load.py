"""examples/mirror_bucket.py beside requests that take effect late, unavailable keys and hot keys."""

import contextlib
import dataclasses
import http.client
import http.server
import json
import threading

import pytest

from cluster.harness import wait_until
from s3.endpoint import MIB, Endpoint, generate_bytes, get_outcome
from s3.mirror_pipeline import BUCKET, MirrorPipeline
from s3.test_second_site import read_bucket
from s3.test_second_site_after_loss import lose_writes, put_objects


class DelayingHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        server, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        is_delayed = server.delays_request(self.command, self.path)
        if is_delayed:
            server.delayed_paths.append(self.path)
            server.release_event.wait()
        with contextlib.closing(http.client.HTTPConnection(*server.gateway_address)) as connection:
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            data = response.read()
        if is_delayed:
            server.late_statuses.append(response.status)
        with contextlib.suppress(ConnectionError):
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(data)

    do_DELETE = do_HEAD = do_POST = do_PUT = forward_request


class DelayingProxy(http.server.ThreadingHTTPServer):
    """Holds the requests that `delays_request` selects until `release_event`, even if their client has gone."""

    request_queue_size = 256

    def __init__(self, gateway_address):
        super().__init__((gateway_address[0], 0), DelayingHandler)
        self.gateway_address, self.release_event = gateway_address, threading.Event()
        self.delays_request = lambda method, path: False
        self.delayed_paths, self.late_statuses = [], []


@pytest.fixture
def proxy(endpoint):
    with DelayingProxy(endpoint.get_address()) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.release_event.set()
        server.shutdown()


@pytest.fixture
def source(start_cluster):
    return start_cluster(groups=1, s3=True)


@pytest.fixture
def client(source):
    client = Endpoint.from_cluster(source).create_client()
    client.create_bucket(Bucket=BUCKET)
    return client


@pytest.fixture
def pipeline(source, endpoint, proxy, bucket, tmp_path):
    target = dataclasses.replace(endpoint, url="http://%s:%d" % proxy.server_address)
    return MirrorPipeline(source, target, bucket, tmp_path)


def write_object(client, body):
    if body is None:
        client.delete_object(Bucket=BUCKET, Key="key")
    else:
        client.put_object(Bucket=BUCKET, Key="key", Body=body)


@pytest.mark.parametrize("late_body, last_body, is_killed", [
    (b"late", None, True), (None, b"last", True), (b"late", b"last", True), (b"late", None, False),
])
def test_abandoned_write_is_undone(client, pipeline, proxy, s3, bucket, tmp_path, late_body, last_body, is_killed):
    def has_last_body():
        try:
            return s3.get_object(Bucket=bucket, Key="key")["Body"].read() == last_body
        except s3.exceptions.NoSuchKey:
            return last_body is None

    write_object(client, b"first")
    pipeline.run_once()
    proxy.delays_request = lambda method, _: method != "HEAD" and not proxy.delayed_paths
    with contextlib.ExitStack() as stack:
        stack.enter_context(pipeline.run_until_killed(tmp_path / "output"))
        write_object(client, late_body)
        wait_until(lambda: proxy.delayed_paths, "the proxy holds the write")
        if is_killed:
            stack.close()
        write_object(client, last_body)
        if is_killed:
            pipeline.run_once()
        wait_until(has_last_body, "the target has the last write")
        proxy.release_event.set()
        assert wait_until(lambda: proxy.late_statuses, "the abandoned write takes effect")[0] in (200, 204)
        if is_killed:
            pipeline.run_once()
            assert has_last_body()
        else:
            wait_until(has_last_body, "the mirror repeats its delete")


def test_unavailable_keys_stop_no_other(client, pipeline, proxy, s3, bucket, tmp_path):
    blocked_keys = [f"blocked-{index}" for index in range(100)]
    proxy.delays_request = lambda _, path: "/blocked-" in path
    put_objects(client, blocked_keys, b"value")
    with pipeline.run_until_killed(tmp_path / "output"):
        wait_until(lambda: proxy.delayed_paths, "the proxy holds a put")
        put_objects(client, ["key"], b"value")
        wait_until(lambda: get_outcome(s3.head_object, Bucket=bucket, Key="key") == "OK", "the copy of the other key")
        proxy.release_event.set()
        wait_until(lambda: s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 101, "all keys are copied")


@pytest.mark.parametrize("is_versioned", [False, True])
def test_key_that_was_replaced_after_its_line_is_copied(client, pipeline, s3, bucket, is_versioned):
    if is_versioned:
        client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    for index in range(2):
        write_object(client, b"replaced")
        lines = pipeline.read_changes()
        write_object(client, b"%d" % index)
        assert pipeline.handle_changes(lines).returncode == 0
        assert read_bucket(s3, bucket) == {"key": b"%d" % index}
    write_object(client, None)
    pipeline.run_once()
    assert read_bucket(s3, bucket) == {}


def test_copy_that_is_ahead_of_its_line_is_kept_after_a_loss(source, client, pipeline, s3, bucket):
    write_object(client, b"first")
    lines = pipeline.read_changes()
    write_object(client, b"survivor")
    with lose_writes(source):
        write_object(client, b"lost")
        assert pipeline.handle_changes(lines).returncode == 0
    assert pipeline.run_once() == {"key"}
    assert read_bucket(s3, bucket) == {"key": b"lost"}


def test_line_of_a_lost_write_copies_no_earlier_version(source, client, pipeline, s3, bucket):
    write_object(client, b"survivor")
    with lose_writes(source):
        write_object(client, b"copied")
        pipeline.run_once()
        write_object(client, b"lost")
        lines = pipeline.read_changes()
    assert "put" in [json.loads(line)["change"] for line in lines.splitlines()]
    assert pipeline.handle_changes(lines).returncode == 0
    assert read_bucket(s3, bucket) == {"key": b"copied"}


def test_large_object_with_a_control_character_in_its_key_is_copied(client, pipeline, s3, bucket):
    key, body = "clip\x01", generate_bytes(9 * MIB)
    put_objects(client, [key], body)
    pipeline.run_once()
    assert s3.get_object(Bucket=bucket, Key=key)["Body"].read() == body
