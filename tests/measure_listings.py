"""Measures one client that pages through all keys, and an index server that is cold, wiped or far behind.

Usage: python3 tests/measure_listings.py [OPTIONS]    KASKADE_BINARY names the program (docs/performance.md).
"""

import argparse
import contextlib
import ctypes
import http.client
import json
import os
import random
import re
import statistics
import tempfile
import threading
import time
from pathlib import Path
from typing import Callable, Iterator
from urllib.parse import quote

from cluster.bulk_client import BulkClient
from cluster.c_api import CListPage, read_key
from cluster.harness import Cluster, run_kaskade, wait_until
from s3.endpoint import Endpoint

PAGE_SIZE = 1000
BENCH_BUCKET = "kaskade-bench"
LONG_TIMEOUT_S = 3600

# Takes the key after which a page starts. Returns its number of keys and its last key, which is empty at the end.
PageFunction = Callable[[bytes], tuple[int, bytes]]


def make_native_pager(client: BulkClient) -> PageFunction:
    def fetch_page(start_key: bytes) -> tuple[int, bytes]:
        page, size = ctypes.POINTER(CListPage)(), ctypes.c_size_t
        arguments = (b"", size(0), start_key, size(len(start_key)), PAGE_SIZE, ctypes.byref(page))
        assert client.library.kaskade_list(client.handle, *arguments) == 0, client.library.kaskade_last_error()
        count = page.contents.object_count
        last_key = read_key(page.contents.objects[count - 1]) if page.contents.truncated else b""
        client.library.kaskade_free(page)
        return count, last_key

    return fetch_page


def make_s3_pager(endpoint: Endpoint, bucket: str) -> PageFunction:
    """Uses continuation tokens in place of keys, and parses no XML, which would take longer than the request."""
    connection = http.client.HTTPConnection(*endpoint.get_address())

    def fetch_page(token: bytes) -> tuple[int, bytes]:
        target = f"/{bucket}?" + (f"continuation-token={quote(token, safe='')}&" if token else "") + "list-type=2"
        connection.request("GET", target, headers=endpoint.sign_request("GET", target, {})[0])
        response = connection.getresponse()
        body = response.read()
        assert response.status == 200, body
        match = re.search(rb"<NextContinuationToken>([^<]+)", body)
        return body.count(b"<Contents>"), match[1] if match else b""

    return fetch_page


def measure_paging(fetch_page: PageFunction, key_count: int) -> list[bytes]:
    """Prints the rate, and returns where the pages start."""
    starts, listed_count, start_time = [b""], 0, time.monotonic()
    while True:
        count, next_start = fetch_page(starts[-1])
        listed_count += count
        if not next_start:
            break
        starts.append(next_start)
    assert listed_count == key_count, listed_count
    print(f"paging: {key_count / (time.monotonic() - start_time):.0f} keys a second", flush=True)
    return starts


def measure_pages(name: str, fetch_page: PageFunction, starts: list[bytes], is_done: Callable[[int], bool]) -> None:
    """Fetches random pages, and checks that each ends where it did before."""
    waits_ms: list[float] = []
    start_time = time.monotonic()
    while not waits_ms or not is_done(len(waits_ms)):
        index, send_time = random.randrange(len(starts) - 1), time.monotonic()
        assert fetch_page(starts[index]) == (PAGE_SIZE, starts[index + 1])
        waits_ms.append(1000 * (time.monotonic() - send_time))
    print(
        f"{name}: {time.monotonic() - start_time:.1f} s, {len(waits_ms)} pages, p50 {statistics.median(waits_ms):.1f}"
        f" p99 {sorted(waits_ms)[len(waits_ms) * 99 // 100]:.1f} max {max(waits_ms):.1f} ms",
        flush=True,
    )


@contextlib.contextmanager
def repeat_in_background(step: Callable[[], object], interval_s: float) -> Iterator[None]:
    stop = threading.Event()

    def run_steps() -> None:
        while not stop.wait(interval_s):
            step()

    thread = threading.Thread(target=run_steps)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def evict_files(directory: Path) -> None:
    for path in directory.glob("*.sst"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def is_current(cluster: Cluster) -> bool:
    return all(server["current"] for server in cluster.run_json("status")["index_servers"])


def measure_copy(name: str, cluster: Cluster, fetch_page: PageFunction, starts: list[bytes]) -> None:
    is_copied = threading.Event()
    with repeat_in_background(lambda: is_copied.set() if is_current(cluster) else None, 0.2):
        measure_pages(name, fetch_page, starts, lambda _: is_copied.is_set())


def measure_faults(cluster: Cluster, fetch_page: PageFunction, starts: list[bytes], disk_directory: Path) -> None:
    measure_pages("random pages", fetch_page, starts, lambda count: count == 1000)
    cluster.apply_fault("kill", "index:0")
    measure_pages("first server killed", fetch_page, starts, lambda count: count == 1000)
    cluster.apply_fault("wipe", "index:0")
    data_path = cluster.directory / "index-0/data"
    data_path.rmdir()
    data_path.symlink_to(disk_directory)
    cluster.apply_fault("restart", "index:0")
    measure_copy("while it copies its slice", cluster, fetch_page, starts)
    cluster.apply_fault("kill", "index:1")
    os.sync()
    size_mb = sum(path.stat().st_size for path in disk_directory.glob("*.sst")) >> 20
    with repeat_in_background(lambda: evict_files(disk_directory), 0.02):
        measure_pages(f"{size_mb} MiB without the page cache", fetch_page, starts, lambda count: count == 1000)
    print(re.findall(r"VmHWM.*", Path(f"/proc/{cluster.get_pid('index-0')}/status").read_text())[0])


def preload_keys(cluster: Cluster, interface: str, key_count: int) -> None:
    load = {"preload_objects": key_count, "duration_s": 0.1, "concurrency": 1, "mix": {"head": 1}}
    path = cluster.directory / "workload.json"
    path.write_text(json.dumps({"load": {"sizes": [{"bytes": 8}], **load}}))
    run_kaskade("-c", cluster.config_path, "bench", path, "--interface", interface, timeout_s=LONG_TIMEOUT_S)


def measure_lagging_server(cluster: Cluster, fetch_page: PageFunction, starts: list[bytes], interface: str) -> None:
    """Adds a tenth of the keys. Requires: the second index server is down."""
    new_key_count = len(starts) * PAGE_SIZE // 10
    preload_keys(cluster, interface, new_key_count)
    key_count = cluster.run_json("usage")["total"]["objects"]
    cluster.apply_fault("restart", "index:1")
    # The new keys have another prefix, so they can only change the first and the last page.
    measure_copy(f"while it catches up with {new_key_count} keys", cluster, fetch_page, starts[1:])
    cluster.apply_fault("kill", "index:0")
    measure_paging(fetch_page, key_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=500_000)
    parser.add_argument("--passes", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--index-servers", type=int, default=2)
    parser.add_argument("--index-memory-mb", type=int, default=1024)
    parser.add_argument("--interface", choices=("native", "s3"), default="native")
    parser.add_argument("--faults-in", type=Path, metavar="DIRECTORY", help="on a disk; needs 2 index servers")
    arguments = parser.parse_args()
    with Cluster() as cluster:
        index_options = {"index_servers": arguments.index_servers, "index_memory_mb": arguments.index_memory_mb}
        cluster.start(None, nodes=arguments.nodes, s3=arguments.interface == "s3", **index_options)
        preload_keys(cluster, arguments.interface, arguments.keys)
        wait_until(lambda: is_current(cluster), "the index servers are current", LONG_TIMEOUT_S)
        with BulkClient(cluster) as client:
            fetch_page = make_native_pager(client)
            if arguments.interface == "s3":
                fetch_page = make_s3_pager(Endpoint.from_cluster(cluster), BENCH_BUCKET)
            key_count = cluster.run_json("usage")["total"]["objects"]  # The benchmark may add probes.
            starts = [measure_paging(fetch_page, key_count) for _ in range(arguments.passes)][0]
            if arguments.faults_in:
                with tempfile.TemporaryDirectory(dir=arguments.faults_in) as directory:
                    measure_faults(cluster, fetch_page, starts, Path(directory))
                    measure_lagging_server(cluster, fetch_page, starts, arguments.interface)


if __name__ == "__main__":
    main()
