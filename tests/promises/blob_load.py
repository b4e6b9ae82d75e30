"""A load of objects from 4 KiB to 16 MiB, whose total size is bounded."""

import contextlib
import math
import random
from typing import Iterator, Optional, Sequence

from promises.clients import Reply
from promises.history import ANSWERS, Outcome
from promises.recorder import Client, Recorder

KIB, MIB = 2**10, 2**20
PACKED_SIZES = (128 * KIB + 1, MIB)
ALL_SIZES = (4 * KIB, 16 * MIB)
# The inline limit, the limits of a pack and of a chunk, a transfer's window, and an S3 part.
BOUNDARY_SIZES = [
    size + step for size in (128 * KIB, 256 * KIB, MIB, 4 * MIB, 5 * MIB, 16 * MIB) for step in (-1, 0, 1)
]
HOT_KEY_COUNT = 2


def draw_size(generator: random.Random, size_range: tuple[int, int]) -> int:
    """The logarithm of the size is uniform, except that a fifth of the sizes are at a boundary."""
    minimum, maximum = size_range
    if generator.random() < 0.2:
        return generator.choice([size for size in BOUNDARY_SIZES if minimum <= size <= maximum])
    return min(maximum, max(minimum, round(math.exp(generator.uniform(math.log(minimum), math.log(maximum))))))


class BlobLoad:
    """Writers race on the hot keys. A read precedes each write of another key, which would hide a lost write."""

    def __init__(self, recorder: Recorder, size_range: tuple[int, int], key_count: int = 32, prefix: str = "blob"):
        self.recorder, self.size_range = recorder, size_range
        self.keys = [f"{prefix}/{index}" for index in range(key_count)]
        self.written_bytes = 0
        self.failures: list[tuple[str, Reply]] = []  # Of the recorder's own client, whose timeout is long.
        recorder.unique_keys.extend(self.keys)

    def check_reply(self, client: Client, key: str, reply: Reply) -> Reply:
        if client is self.recorder.client and reply.outcome not in ANSWERS:
            self.failures.append((key, reply))
        return reply

    def put(self, client: Client, key: str, size: int, expected: Optional[Reply]) -> None:
        if self.check_reply(client, key, self.recorder.put(client, key, size, expected)).outcome is Outcome.OK:
            self.written_bytes += size

    def send_request(self, client: Client, generator: random.Random) -> None:
        is_hot, size = generator.random() < 0.3, draw_size(generator, self.size_range)
        key = generator.choice(self.keys[:HOT_KEY_COUNT] if is_hot else self.keys)
        action = generator.choices(("get", "range", "put", "swap", "delete"), (2, 1, 5, 2, 1))[0]
        if action == "range":
            self.check_reply(client, key, self.recorder.record("read", key, lambda: client.get_range(key, generator)))
        elif action == "put" and is_hot:
            self.put(client, key, size, None)
        elif (current := self.check_reply(client, key, self.recorder.get(client, key))).outcome not in ANSWERS:
            return
        elif action == "delete":
            self.check_reply(client, key, self.recorder.delete(client, key))
        elif action != "get":
            self.put(client, key, size, current if action == "swap" else None)

    def assert_no_failures(self, allowed_detail: Optional[str] = None) -> None:
        failures = [item for item in self.failures if allowed_detail is None or allowed_detail not in item[1].detail]
        assert not failures, f"{len(failures)} requests with a long timeout failed: {failures[:5]}"

    @contextlib.contextmanager
    def run(self, clients: Optional[Sequence[Client]] = None) -> Iterator["BlobLoad"]:
        """By default 4 threads use the recorder's own client, and one each of its others."""
        other_clients = {client for client in self.recorder.load_clients if client is not self.recorder.client}
        with self.recorder.run_load(clients or [self.recorder.client] * 4 + list(other_clients), self.send_request):
            yield self
