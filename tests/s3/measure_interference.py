"""Measures how one popular object, or one access key with many connections, delays a gateway's other requests.

Usage, in tests/: python3 -m s3.measure_interference viral|tenants|throughput THREAD_COUNT [KASKADE...]
Each KASKADE is another build of the program, whose gateways alternate with those of this build.
"""

import contextlib
import dataclasses
import json
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator
from unittest import mock

from cluster.harness import BINARY, Cluster
from cluster.processes import read_cpu_seconds
from s3.endpoint import MIB, Endpoint, add_key, run_gateway

DURATION_S = 3
# Object sizes and counts. The first is the viral clip. Few reads of the others find them in a cache of CACHE_MIB.
VIRAL, SMALL, LARGE = (4 * MIB, 1), (4096, 40_000), (2 * MIB, 200)
CACHE_MIB = 16


def run_load(endpoint: Endpoint, method: str, objects: tuple[int, int], *options: str) -> Any:
    host, port = endpoint.get_address()
    return json.loads(endpoint.run_tool(
        BINARY.with_name("s3_load_benchmark"), f"--host={host}", f"--port={port}", f"--method={method}",
        f"--path-prefix=/load/{objects[0]}-", f"--size={objects[0]}", f"--objects={objects[1]}",
        f"--seconds={DURATION_S if method == 'GET' else 0}", *options))


def format_common_start() -> str:
    """Returns the option with which several generators start together, after they have allocated their buffers."""
    return f"--start-unix-s={int(time.time()) + 2}"


def count_sent_bytes(cluster: Cluster) -> int:
    """Returns the bytes that the nodes have sent on their open connections."""
    selection = f"src {cluster.get_host()} and sport >= :20000 and sport < :20100"
    output = subprocess.run(["ss", "-tinHO", "state", "established", selection], capture_output=True, text=True).stdout
    return sum(map(int, re.findall(r" bytes_sent:(\d+)", output)))


def format_latency(result: Any) -> str:
    return f"p50 {result['p50_ms']:.2f} p99 {result['p99_ms']:.2f} ms"


def measure_viral_object(cluster: Cluster, endpoint: Endpoint) -> None:
    """The viral clip gets none and then a third of the reads, and at last as many as 128 connections can make."""
    for name, rate in [("none", None), ("a third", 300), ("closed loop", 0)]:
        sent_size, start = count_sent_bytes(cluster), format_common_start()
        options = ("--uniform", "--connections=16", start)
        with ThreadPoolExecutor() as pool:
            small = pool.submit(run_load, endpoint, "GET", SMALL, *options, "--rate=540")
            large = pool.submit(run_load, endpoint, "GET", LARGE, *options, "--rate=60")
            viral_options = ("--connections=128", f"--rate={rate}", start)
            viral = run_load(endpoint, "GET", VIRAL, *viral_options) if rate is not None else {}
        other_size = small.result()["requests"] * SMALL[0] + large.result()["requests"] * LARGE[0]
        copy_count = (count_sent_bytes(cluster) - sent_size - other_size) / VIRAL[0]
        print(f"  {name}: 4 KiB {format_latency(small.result())}; 2 MiB {format_latency(large.result())}; "
              f"{viral.get('requests', 0)} viral reads, for which the nodes sent {copy_count:.0f} copies")


def measure_tenants(endpoint: Endpoint, other: Endpoint) -> None:
    for objects, connection_count in [(SMALL, 0), (SMALL, 1500), (LARGE, 200)]:
        start = format_common_start()
        with ThreadPoolExecutor() as pool:
            probe = pool.submit(run_load, other, "GET", SMALL, "--uniform", "--connections=4", "--rate=200", start)
            load = {"requests": 0, "seconds": 1}
            if connection_count:
                load = run_load(endpoint, "GET", objects, "--uniform", f"--connections={connection_count}", start)
        print(f"  beside {connection_count} connections with {load['requests'] / load['seconds']:.0f} gets of "
              f"{objects[0]} bytes a second: {format_latency(probe.result())}")


def measure_throughput(endpoint: Endpoint, pid: int) -> None:
    for objects, is_uniform in [(SMALL, True), (SMALL, False), (LARGE, True), (LARGE, False)]:
        options = ["--uniform"] if is_uniform else []
        cpu_seconds = read_cpu_seconds(pid)
        result = run_load(endpoint, "GET", objects, "--connections=64", *options)
        cpu_us = (read_cpu_seconds(pid) - cpu_seconds) * 1e6 / result["requests"]
        print(f"  {objects[0]} bytes, {'uniform' if options else 'Zipf'}: {result['requests'] / result['seconds']:.0f} "
              f"a second, {cpu_us:.0f} us of gateway CPU each, {format_latency(result)}")


@contextlib.contextmanager
def run_build(cluster: Cluster, binary: Path, thread_count: int) -> Iterator[tuple[Endpoint, int]]:
    has_cache = b"--cache-mib" in subprocess.run([binary, "gateway", "--help"], capture_output=True).stdout
    options = [f"--cache-mib={CACHE_MIB}"] if has_cache else []
    with mock.patch("s3.endpoint.BINARY", binary), run_gateway(cluster, *options, thread_count=thread_count) as gateway:
        yield gateway


def main(scenario: str, thread_count: str, *other_binaries: str) -> None:
    with Cluster() as cluster:
        cluster.start(nodes=12, racks=4, s3=True)
        access_key, secret_key = add_key(cluster)
        writer = Endpoint.from_cluster(cluster)
        assert writer.send_signed("PUT", "/load", {})[0] == 200
        for objects in (VIRAL, SMALL, LARGE):
            run_load(writer, "PUT", objects, f"--connections={min(objects[1], 32)}")
        for binary in [*map(Path, other_binaries), BINARY] * 3:
            print(binary, flush=True)
            with run_build(cluster, binary, int(thread_count)) as (endpoint, pid):
                run_load(endpoint, "GET", SMALL, "--uniform", "--connections=16", "--rate=500")
                if scenario == "viral":
                    measure_viral_object(cluster, endpoint)
                elif scenario == "tenants":
                    other = dataclasses.replace(endpoint, access_key=access_key, secret_key=secret_key)
                    measure_tenants(endpoint, other)
                else:
                    measure_throughput(endpoint, pid)


if __name__ == "__main__":
    main(*sys.argv[1:])
