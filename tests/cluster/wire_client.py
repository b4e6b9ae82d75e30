"""A native client that writes its own frames (docs/wire.md), for requests that the library never sends."""

import hmac
import os
import select
import socket
import struct
import time
import tomllib

# The indexes in MessageVariant, and the values of Role and ReplyCode.
PAYLOAD_REQUEST, STAGE_REQUEST, WRITE_REQUEST, FEED_PAGE_REQUEST = 2, 4, 6, 84
NODE_ROLE, CLIENT_ROLE = 0, 2
OK, PAYLOAD_MISSING, INVALID, DENIED = 0, 6, 8, 9
FEATURES = 1 | 4 | 8 | 16 | 32
CONTROL_CHANNEL, BULK_CHANNEL = 0, 1

Fields = tuple[int, int]


def compute_crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def encode_fields(*values: int | bytes) -> bytes:
    output = b""
    for value in values:
        if isinstance(value, bytes):
            output += encode_fields(len(value)) + value
            continue
        while value >= 0x80:
            output += bytes([value & 0x7F | 0x80])
            value >>= 7
        output += bytes([value])
    return output


def get_reply_code(reply: bytes) -> int:
    """Its type and its tag precede it, with one byte each."""
    return reply[2]


class WireClient:
    """Both connections of a holder of the client key to one node. All its requests are for group 0."""

    def __init__(self, config_directory: str, node: int, address: str) -> None:
        with open(f"{config_directory}/kaskade.toml", "rb") as file:
            cluster_id = tomllib.load(file)["cluster_id"].encode()
        with open(f"{config_directory}/client.key") as key_file:
            key = bytes.fromhex(key_file.read())
        client_id = int.from_bytes(os.urandom(7), "big")
        host, port = address.rsplit(":", 1)
        self.sockets = [socket.create_connection((host, int(port)), timeout=60) for _ in range(2)]
        for channel in (CONTROL_CHANNEL, BULK_CHANNEL):
            hello = encode_fields(b"KASKADE", 1, 1, FEATURES, cluster_id, CLIENT_ROLE, client_id, NODE_ROLE, node)
            hello += encode_fields(channel, client_id, os.urandom(16))
            hello += hmac.digest(key, b"H" + hello, "sha256")
            challenge = self.exchange_frames(channel, hello)
            assert challenge[0] == 0, f"node {node} refused the handshake: {challenge!r}"
            self.send_frame(channel, hmac.digest(key, b"P" + hello + challenge[:-32], "sha256"))

    def close(self) -> None:
        for connection in self.sockets:
            connection.close()

    def send_frame(self, channel: int, body: bytes) -> None:
        self.sockets[channel].sendall(struct.pack("<II", len(body), compute_crc32c(body)) + body)

    def exchange_frames(self, channel: int, body: bytes) -> bytes:
        self.send_frame(channel, body)
        connection = select.select(self.sockets, [], [], 60)[0][0]
        with connection.makefile("rb", buffering=1) as file:
            size_field, _ = struct.unpack("<II", file.read(8))
            return file.read(size_field & (2**27 - 1))

    def read_feed_page(self) -> bytes:
        return self.exchange_frames(CONTROL_CHANNEL, encode_fields(FEED_PAGE_REQUEST, 1, 1, *[0] * 7, 256, 0, 0))

    def read_blob(self, key: bytes, blob: Fields, length: int, group: int = 0) -> bytes:
        request = encode_fields(PAYLOAD_REQUEST, 1, group, 0, key, 0, 0, 1, *blob, 0, length)
        return self.exchange_frames(BULK_CHANNEL, request)

    def stage_blob(self, blob: Fields, data: bytes) -> int:
        crc = compute_crc32c(data)
        request = encode_fields(STAGE_REQUEST, 1, 0, 1, *blob, 0, data, crc, 1, len(data), crc)
        return get_reply_code(self.exchange_frames(BULK_CHANNEL, request))

    def put_blob(self, key: bytes, blob: Fields, digest: Fields, metadata: bytes = b"") -> int:
        """Names nodes 0 to 2 as the holders."""
        request = encode_fields(WRITE_REQUEST, 1, 0, 1, *blob, time.time_ns() // 1000, 1, key, 0, 0, 0, metadata)
        request += encode_fields(*digest, 0, 3, 0, 1, 2, 0, 0, 0)
        return get_reply_code(self.exchange_frames(CONTROL_CHANNEL, request))
