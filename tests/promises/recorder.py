"""Client threads that record every request and its reply."""

import collections
import concurrent.futures
import contextlib
import dataclasses
import itertools
import random
import threading
import time
from typing import Callable, Iterator, Optional, Sequence, Union

from cluster.harness import wait_until
from promises.clients import NativeClient, Reply, S3Client
from promises.history import ABSENT, ANSWERS, UNCONDITIONAL, Operation, Outcome, find_violations

Client = Union[NativeClient, S3Client]

SHARED_KEYS = [f"shared/{index}" for index in range(12)]
COUNTER_KEYS = [f"counter/{index}" for index in range(3)]
NATIVE_SIZES = {0: 3, 100: 50, 4096: 30, 131_072: 2, 131_073: 3, 700_000: 2, 3_000_000: 0.3}
S3_SIZES = {100: 50, 101: 15, 200_000: 5, 5 * 2**20 + 1: 0.5}


class Recorder:
    """Shared keys get every kind of request. Counters change by compare-and-swap only. Other keys are written once, so
    that no later write hides the loss of one."""

    def __init__(self, seed: str, verifying_client: Client, size_weights: dict[int, float]) -> None:
        self.seed, self.client, self.size_weights = seed, verifying_client, size_weights
        self.operations: list[Operation] = []
        self.outages: list[tuple[float, float]] = []
        self.unique_keys: list[str] = []
        self.key_padding_bytes = 0  # Added to each new unique key, to fill the index sooner.
        self.is_load_suspended = False  # The threads of run_load start no request meanwhile.
        self.load_clients: Sequence[Client] = ()  # Those of the first run_load.
        self.acknowledged_count = 0
        self.serial_numbers = itertools.count()

    def record(self, kind: str, key: str, send: Callable[[], Reply], value: str = "", condition: str = "") -> Reply:
        start_s = time.monotonic()
        reply = send()
        end_s = time.monotonic()
        outcome = Outcome.NOT_APPLIED if kind == "read" and reply.outcome is Outcome.UNKNOWN else reply.outcome
        value, condition = value or reply.value, condition or UNCONDITIONAL
        operation = Operation(kind, key, start_s, end_s, outcome, value, condition, reply.version, reply.detail)
        self.operations.append(operation)
        self.acknowledged_count += kind == "put" and outcome is Outcome.OK
        if outcome not in ANSWERS:
            time.sleep(0.02)
        return reply

    def put(self, client: Client, key: str, size: int, expected: Optional[Reply] = None) -> Reply:
        value, condition = f"{next(self.serial_numbers)}:{size}", expected.value if expected else ""
        return self.record("put", key, lambda: client.put(key, value, expected), value, condition)

    def create(self, client: Client, size: int, expected: Optional[Reply] = None) -> Reply:
        key = f"unique/{next(self.serial_numbers)}" + "." * self.key_padding_bytes
        self.unique_keys.append(key)
        return self.put(client, key, size, expected)

    def create_objects(self, object_count: int, size: int) -> None:
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            for reply in pool.map(lambda _: self.create(self.client, size), range(object_count)):
                assert reply.outcome is Outcome.OK, reply

    def delete(self, client: Client, key: str, expected: Optional[Reply] = None) -> Reply:
        condition = expected.value if expected and expected.version else ""
        return self.record(client.DELETE_KIND, key, lambda: client.delete(key, expected), ABSENT, condition)

    def get(self, client: Client, key: str) -> Reply:
        return self.record("read", key, lambda: client.get(key))

    def list_objects(self, client: Client, prefix: str, known_keys: Sequence[str], page_size: int) -> bool:
        """Records a read of each listed key, and a read of no value for each other key of `known_keys`."""
        start_s = time.monotonic()
        reply, entries = client.list_objects(prefix, page_size)
        end_s = time.monotonic()
        keys = [key for key, _ in entries]
        if reply.outcome is Outcome.WRONG_ANSWER or keys != sorted({key for key in keys if key.startswith(prefix)}):
            self.operations.append(Operation("read", prefix, start_s, end_s, Outcome.WRONG_ANSWER, detail=str(keys)))
        if reply.outcome is Outcome.OK:
            for key, entry in (dict.fromkeys(known_keys, Reply(Outcome.NOT_FOUND)) | dict(entries)).items():
                read = Operation("read", key, start_s, end_s, entry.outcome, entry.value, version=entry.version)
                self.operations.append(dataclasses.replace(read, detail=entry.detail or "omitted by a listing"))
        return reply.outcome is Outcome.OK

    def send_random_request(self, client: Client, generator: random.Random) -> None:
        key = generator.choices(SHARED_KEYS, [1 / rank for rank in range(1, len(SHARED_KEYS) + 1)])[0]
        size = generator.choices(list(self.size_weights), list(self.size_weights.values()))[0]
        recent_key = generator.choice(self.unique_keys[-generator.choice((5, 200, 10**6)):] or [key])

        def swap(key: str) -> None:
            if (expected := self.get(client, key)).outcome in ANSWERS:
                self.put(client, key, size, expected)

        def delete_if_unchanged() -> None:
            if (expected := self.get(client, key)).outcome is Outcome.OK:
                self.delete(client, key, expected)

        requests: list[tuple[int, Callable[[], object]]] = [
            (15, lambda: self.put(client, key, size)),
            (20, lambda: self.create(client, size, generator.choice((None, Reply(Outcome.NOT_FOUND))))),
            (5, lambda: swap(key)),
            (10, lambda: swap(generator.choice(COUNTER_KEYS))),
            (3, lambda: self.delete(client, key)),
            (2, delete_if_unchanged),
            (20, lambda: self.get(client, key)),
            (15, lambda: self.get(client, recent_key)),
            (4, lambda: self.record("read", key, lambda: client.get_range(key, generator))),
            (4, lambda: self.record("read", key, lambda: client.head(key))),
            (2, lambda: self.list_objects(client, "shared/", SHARED_KEYS, generator.choice((3, 1000)))),
        ]
        generator.choices([send for _, send in requests], [weight for weight, _ in requests])[0]()

    @contextlib.contextmanager
    def run_load(
        self, clients: Sequence[Client], send_request: Optional[Callable[[Client, random.Random], None]] = None
    ) -> Iterator[None]:
        """Runs one thread for each element of `clients` during the `with` block."""
        stop_event, send = threading.Event(), send_request or self.send_random_request
        self.load_clients = self.load_clients or clients

        def run_thread(client: Client, generator: random.Random) -> None:
            while not stop_event.wait(0.002):
                if not self.is_load_suspended:
                    send(client, generator)

        with concurrent.futures.ThreadPoolExecutor(len(clients)) as pool:
            futures = [
                pool.submit(run_thread, client, random.Random(f"{self.seed}/{index}"))
                for index, client in enumerate(clients)
            ]
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def wait_for_writes(self, write_count: int = 40) -> None:
        expected_count = self.acknowledged_count + write_count
        wait_until(lambda: self.acknowledged_count >= expected_count, f"{write_count} acknowledged puts", timeout_s=60)

    @contextlib.contextmanager
    def expect_outage(self) -> Iterator[None]:
        """No request that starts and ends within the `with` block may get an answer."""
        start_s = time.monotonic()
        yield
        self.outages.append((start_s, time.monotonic()))

    def read_all_keys(self, other_client: Optional[Client] = None) -> None:
        """Lists and reads every key. Each must get an answer."""
        keys, client = SHARED_KEYS + COUNTER_KEYS + self.unique_keys, other_client or self.client
        assert self.list_objects(client, "", keys, 500), "the listing of all keys failed"
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            for key, reply in zip(keys, pool.map(lambda key: self.get(client, key), keys)):
                assert reply.outcome in (*ANSWERS, Outcome.WRONG_ANSWER), f"{key} is unreadable: {reply}"

    def assert_no_violations(self) -> None:
        counts = collections.Counter(f"{operation.kind} {operation.outcome.name}" for operation in self.operations)
        print(f"seed {self.seed}: {len(self.operations)} operations: {dict(sorted(counts.items()))}")
        violations = find_violations(self.operations, self.outages)
        assert not violations, f"{len(violations)} violations with seed {self.seed}:\n" + "\n".join(violations[:5])
