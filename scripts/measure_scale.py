#!/usr/bin/python3
"""Starts a large local cluster, and prints what its start, its idle state, commands and a rack's failure cost."""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

IDLE_TIME_S = 6


def read_pid(directory: Path) -> int:
    return int((directory / "pid").read_text().split()[0])


def read_cpu_time_s(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # The result of clock_getcpuclockid.


def read_status_field(pid: int, name: str) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{name}:"))


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        self.directory = directory

    def run_command(self, *arguments: str) -> str:
        command = [self.binary, "-c", str(self.directory / "kaskade.toml"), *arguments]
        return subprocess.run(command, input="value", stdout=subprocess.PIPE, text=True, check=True).stdout

    def run_testbed(self, action: str, *arguments: str) -> None:
        command = [self.binary, "cluster", action, str(self.directory), *arguments]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def list_pids(self, kind: str) -> list[int]:
        return [read_pid(directory) for directory in sorted(self.directory.glob(f"{kind}*"))
                if (directory / "pid").exists()]

    def count_log_lines(self, text: str) -> int:
        return sum(path.read_text().count(text) for path in self.directory.glob("monitor-*/log"))

    def wait_until(self, down_count: int) -> None:
        """Waits until `down_count` nodes are down, and with 0 until the cluster is clean."""
        while True:
            status = json.loads(self.run_command("status", "--json"))
            if sum(not node["up"] for node in status["nodes"]) == down_count and (down_count or status["clean"]):
                return
            time.sleep(0.2)


class Phase:
    """Prints the time and the servers' CPU time that a `with` block takes."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster = cluster
        self.name = name

    def read_cpu_times(self, kind: str) -> dict[int, float]:
        return {pid: read_cpu_time_s(pid) for pid in self.cluster.list_pids(kind) if Path(f"/proc/{pid}").exists()}

    def __enter__(self) -> None:
        self.cpu_times = self.read_cpu_times("monitor-") | self.read_cpu_times("node-")
        self.leader_count = self.cluster.count_log_lines(": leading")
        self.start_time = time.monotonic()

    def __exit__(self, exception_type: object, *_: object) -> None:
        if exception_type:
            return
        duration_s = time.monotonic() - self.start_time
        monitors, nodes = (
            [cpu_time - self.cpu_times.get(pid, 0) for pid, cpu_time in self.read_cpu_times(kind).items()]
            for kind in ("monitor-", "node-")
        )
        print(f"{self.name}: {duration_s:.1f} s; CPU of the busiest monitor {max(monitors):.2f} s, of a node "
              f"{statistics.mean(nodes) * 1000:.1f} ms; "
              f"{self.cluster.count_log_lines(': leading') - self.leader_count} new leaders", flush=True)


def print_footprint(cluster: Cluster, kind: str) -> None:
    pids = cluster.list_pids(kind)
    anonymous_kb, peak_kb, thread_count = (statistics.median(read_status_field(pid, name) for pid in pids)
                                           for name in ("RssAnon", "VmHWM", "Threads"))
    descriptor_count = statistics.median(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids)
    print(f"{kind.rstrip('-')}: {anonymous_kb / 1024:.1f} MiB anonymous, {peak_kb / 1024:.1f} MiB peak resident, "
          f"{thread_count:.0f} threads, {descriptor_count:.0f} descriptors", flush=True)


def print_command_times(cluster: Cluster, *commands: str) -> None:
    results = []
    for command in commands:
        durations_ms = []
        for _ in range(3):
            start_time = time.monotonic()
            cluster.run_command(*command.split())
            durations_ms.append(f"{(time.monotonic() - start_time) * 1000:.0f}")
        results.append(f"{command.split()[0]} {', '.join(durations_ms)} ms")
    print("; ".join(results), flush=True)


def measure_cluster(cluster: Cluster, start_options: list[str], rack_size: int) -> None:
    with Phase(cluster, "first start"):
        cluster.run_testbed("start", *start_options)
        cluster.wait_until(down_count=0)
    time.sleep(IDLE_TIME_S)
    with Phase(cluster, "idle"):
        time.sleep(IDLE_TIME_S)
    print_footprint(cluster, "node-")
    print_footprint(cluster, "monitor-")
    print_command_times(cluster, "put key -", "get key -", "status", "ls")
    with Phase(cluster, "rack marked down"):
        cluster.run_testbed("fault", "kill", "rack:1")
        cluster.wait_until(down_count=rack_size)
    with Phase(cluster, "rack clean again"):
        cluster.run_testbed("fault", "restart", "rack:1")
        cluster.wait_until(down_count=0)
    cluster.run_testbed("stop", "--kill")
    with Phase(cluster, "restart"):
        cluster.run_testbed("start")
        cluster.wait_until(down_count=0)
    with Phase(cluster, "2 index servers started"):
        cluster.run_testbed("start", "--index-servers=2")
        time.sleep(2 * IDLE_TIME_S)
    print_command_times(cluster, "ls")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `kaskade cluster start`.")
    parser.add_argument("--binary", default=str(Path(__file__).parent.parent / "build/release/bin/kaskade"))
    parser.add_argument("--nodes", type=int, default=2400)
    parser.add_argument("--racks", type=int, default=60)
    parser.add_argument("--groups", type=int, default=80000)
    parser.add_argument("--log-directory", type=Path, help="keep the monitors' logs here")
    arguments, start_options = parser.parse_known_args()
    start_options += [f"--nodes={arguments.nodes}", f"--racks={arguments.racks}", f"--groups={arguments.groups}",
                      "--sync-delay-ms=8", "--network-delay-ms=1", "--index-servers=0"]
    cluster = Cluster(arguments.binary, Path(tempfile.mkdtemp(prefix="kaskade-scale-", dir="/dev/shm")))
    try:
        measure_cluster(cluster, start_options, len(range(1, arguments.nodes, arguments.racks)))
    finally:
        cluster.run_testbed("stop", "--kill")
        if arguments.log_directory:
            for path in cluster.directory.glob("monitor-*/log"):
                shutil.copy(path, arguments.log_directory / f"{path.parent.name}.log")
        shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
