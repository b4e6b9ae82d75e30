"""Nodes check what a holder of the client key reads and writes, also if it sends its own frames."""

import contextlib
import os

import pytest

from cluster import wire_client
from cluster.harness import wait_until
from cluster.status_codes import NOT_FOUND
from cluster.wire_client import WireClient, compute_crc32c, encode_fields, get_reply_code
from s3.endpoint import Endpoint

BODY_SIZE = 2 << 20  # Such a blob is a file that is named after its ID.
DATA = b"clip" * 5_000
DIGEST = (len(DATA), compute_crc32c(DATA))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, groups=1, index_servers=0, s3=True)


@contextlib.contextmanager
def connect_to_nodes(cluster):
    """Yields a client for each node, that of the primary first."""
    primary = cluster.run_json("explain", 0)["primary"]
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(contextlib.closing(WireClient(cluster.directory, node, status["address"])))
            for node, status in sorted(cluster.get_nodes().items(), key=lambda item: item[0] != primary)
        ]


def find_blob(cluster, body):
    cluster.wait_until_clean()
    paths = cluster.directory.glob("node-0/data/blobs/????????????????/*")
    name = next(path.name for path in paths if path.read_bytes().startswith(body))
    return int(name[:16], 16), int(name[16:], 16)


def test_client_key_reads_no_blob_of_an_s3_object(cluster):
    s3, body = Endpoint.from_cluster(cluster).create_client(), os.urandom(BODY_SIZE)
    s3.create_bucket(Bucket="private")
    s3.put_object(Bucket="private", Key="clip", Body=body)
    cluster.put_object("native", b"value")
    blob = find_blob(cluster, body)
    with connect_to_nodes(cluster) as clients:
        for is_replaced in (False, True):
            if is_replaced:
                s3.put_object(Bucket="private", Key="clip", Body=b"newer")
            for client in clients:
                for key in (b"", b"native", b"absent"):
                    assert get_reply_code(client.read_blob(key, blob, 100)) == wire_client.PAYLOAD_MISSING
        next_blob = (blob[0], blob[1] + 100)
        assert clients[0].stage_blob(next_blob, DATA) == wire_client.DENIED
        assert clients[0].put_blob(b"stolen", next_blob, DIGEST) == wire_client.DENIED


def test_blob_is_readable_only_under_its_key_until_that_is_replaced(cluster):
    """The blobs of earlier releases' gateways have IDs like these."""
    body = os.urandom(BODY_SIZE)
    cluster.put_object("owner", body)
    blob = find_blob(cluster, body)
    with connect_to_nodes(cluster) as clients:
        assert body[:100] in clients[0].read_blob(b"owner", blob, 100)
        assert get_reply_code(clients[0].read_blob(b"other", blob, 100)) == wire_client.PAYLOAD_MISSING
        cluster.put_object("owner", b"newer")
        assert body[:100] in clients[0].read_blob(b"owner", blob, 100)


def test_feed_of_the_client_key_names_no_released_blob(cluster):
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="private")
    cluster.apply_fault("pause", "node:2")
    for index in range(60):
        s3.put_object(Bucket="private", Key=f"overwritten-{index % 2}", Body=bytes(300_000))
    cluster.apply_fault("resume", "node:2")
    cluster.put_object("native-key", b"value")
    segments = cluster.directory / "node-0/data/segments"
    wait_until(lambda: any(b"released/" in path.read_bytes() for path in segments.iterdir()), "a blob is released")
    cluster.wait_until_clean()
    with connect_to_nodes(cluster) as clients:
        page = clients[0].read_feed_page()
    assert b"native-key" in page and b"released/" not in page


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_put_needs_the_digest_of_its_blob(cluster, restarts_nodes):
    blob = (777, 1)
    with connect_to_nodes(cluster) as clients:
        assert [client.stage_blob(blob, DATA) for client in clients] == [wire_client.OK] * 3
    for node in range(3 if restarts_nodes else 0):
        cluster.apply_fault("kill", f"node:{node}")
        cluster.apply_fault("restart", f"node:{node}")
        cluster.wait_until_clean()

    def put_at_primary(digest):
        with connect_to_nodes(cluster) as clients:
            code = clients[0].put_blob(b"key", blob, digest)
        return [code] if code in (wire_client.OK, wire_client.PAYLOAD_MISSING) else None

    for digest in ((DIGEST[0], DIGEST[1] ^ 1), (DIGEST[0] - 1, DIGEST[1]), (DIGEST[0] + 1, DIGEST[1])):
        assert wait_until(lambda: put_at_primary(digest), "the primary answers") == [wire_client.PAYLOAD_MISSING]
    assert cluster.run("head", "key", check=False).returncode == NOT_FOUND
    assert wait_until(lambda: put_at_primary(DIGEST), "the primary answers") == [wire_client.OK]
    assert cluster.get_object("key") == DATA


@pytest.mark.parametrize("metadata", [b"\x05a", encode_fields(b"name"), encode_fields(b"name", b"value") + b"\x80"])
def test_put_needs_decodable_metadata(cluster, metadata):
    with connect_to_nodes(cluster) as clients:
        assert [client.stage_blob((777, 1), DATA) for client in clients] == [wire_client.OK] * 3
        assert clients[0].put_blob(b"key", (777, 1), DIGEST, metadata) == wire_client.INVALID
    assert cluster.run("ls").stdout == b""


def test_blob_is_not_readable_through_a_sibling_group(cluster):
    body = os.urandom(BODY_SIZE)
    cluster.put_object("owner", body)
    blob = find_blob(cluster, body)
    cluster.run("split", "--all", "--force")
    cluster.wait_until_clean()
    group = cluster.run_json("locate", "owner")["group"]
    sibling = next(other for index in range(100) if (other := cluster.run_json("locate", index)["group"]) != group)
    with contextlib.closing(WireClient(cluster.directory, 0, cluster.get_node_status(0)["address"])) as client:
        assert body[:100] in client.read_blob(b"owner", blob, 100, group)
        assert get_reply_code(client.read_blob(b"", blob, 100, sibling)) == wire_client.PAYLOAD_MISSING
