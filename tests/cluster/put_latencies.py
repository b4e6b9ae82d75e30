"""Measures how long puts wait beside a fault."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from typing import Callable, Iterator

from cluster.status_codes import OK


@contextlib.contextmanager
def record_put_latencies(
    put_object: Callable[[bytes], int], writer_count: int, interval_s: float
) -> Iterator[list[float]]:
    """Calls `put_object` with new keys during the `with` block. A failed put has an infinite latency."""
    latencies_s: list[float] = []
    stopped = Event()

    def run_writer(writer: int) -> None:
        stopped.wait(interval_s * writer / writer_count)
        while not stopped.wait(interval_s):
            start_time = time.monotonic()
            code = put_object(b"key-%d-%d" % (writer, time.monotonic_ns()))
            latencies_s.append(time.monotonic() - start_time if code == OK else float("inf"))

    with ThreadPoolExecutor(writer_count) as pool:
        writers = [pool.submit(run_writer, writer) for writer in range(writer_count)]
        try:
            yield latencies_s
        finally:
            stopped.set()
        for future in writers:
            future.result()
    assert latencies_s, "no put has ended"
