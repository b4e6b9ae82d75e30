#!/usr/bin/python3
"""Records where a machine's time goes, as JSON lines of cumulative counters, and summarizes an interval of them."""

import argparse
import collections
import json
import os
import time
import urllib.request
from collections.abc import Iterable
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
Counters = dict[str, float]


def read_machine_counters() -> Counters:
    """Returns times in seconds, and counts."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {f"cpu.{state}": int(count) / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, ticks)}
    for name, *fields in (line.split()[2:] for line in Path("/proc/diskstats").read_text().splitlines()):
        if int(fields[4]) > 0:
            counters |= {f"disk.{name}.read_bytes": int(fields[2]) * 512, f"disk.{name}.busy": int(fields[9]) / 1000,
                         f"disk.{name}.written_bytes": int(fields[6]) * 512, f"disk.{name}.flushes": int(fields[15])}
    for name, *fields in map(str.split, Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]):
        if int(fields[9]) > 0:
            counters |= {f"link.{name}.received_bytes": int(fields[0]), f"link.{name}.sent_bytes": int(fields[8]),
                         f"link.{name}.sent_packets": int(fields[9])}
    return counters


class ProgramMeter:
    """Sums the counters of all threads of each named program, also across the exits of its processes."""

    def __init__(self, program_names: list[str]) -> None:
        self.program_names = program_names
        self.totals: Counters = collections.defaultdict(float)
        self.previous_values: dict[tuple[Path, str], float] = {}

    def read_counters(self) -> Counters:
        for directory in Path("/proc").glob("[0-9]*"):
            try:
                name = (directory / "comm").read_text().strip()
                if name in self.program_names:
                    self.add_process(name, directory)
            except (FileNotFoundError, ProcessLookupError):
                continue  # The process has exited.
        return dict(self.totals)

    def add_process(self, name: str, directory: Path) -> None:
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        for counter, ticks in (("user", fields[11]), ("system", fields[12])):
            self.add_growth(directory, f"{name}.{counter}", int(ticks) / os.sysconf("SC_CLK_TCK"))
        for thread in (directory / "task").iterdir():
            running_ns, runnable_ns, run_count = map(int, (thread / "schedstat").read_text().split())
            prefix = f"{name}.thread.{(thread / 'comm').read_text().strip()}"
            self.add_growth(thread, f"{prefix}.running", running_ns / 1e9)
            self.add_growth(thread, f"{prefix}.waiting_for_cpu", runnable_ns / 1e9)
            self.add_growth(thread, f"{prefix}.wakeups", run_count)

    def add_growth(self, source: Path, counter: str, value: float) -> None:
        self.totals[counter] += value - self.previous_values.get((source, counter), 0)
        self.previous_values[source, counter] = value


def read_metrics(addresses: list[str], metric_names: list[str]) -> Counters:
    counters = {}
    for address in addresses:
        try:
            with urllib.request.urlopen(f"http://{address}/metrics", timeout=0.2) as response:
                lines = response.read().decode().splitlines()
        except OSError:
            continue  # The process is down or paused.
        for name, _, value in (line.rpartition(" ") for line in lines):
            if name.partition("{")[0] in metric_names:
                counters[f"{address}.{name}"] = float(value)
    return counters


def record_samples(arguments: argparse.Namespace) -> None:
    meter = ProgramMeter(arguments.programs)
    end_time = time.time() + arguments.duration_s
    while (now := time.time()) < end_time:
        sample = {"time": now} | read_machine_counters() | meter.read_counters()
        print(json.dumps(sample | read_metrics(arguments.metrics_addresses, arguments.metrics)), flush=True)
        time.sleep(arguments.interval_s - time.time() % arguments.interval_s)


def compute_rates(samples: Iterable[Counters], start_time: float, end_time: float) -> Counters:
    """Returns each counter's growth per second between the samples that are closest to the two Unix times."""
    samples = list(samples)
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - limit)) for limit in (start_time, end_time))
    if last["time"] <= first["time"]:
        raise SystemExit(f"the interval from {start_time} to {end_time} has fewer than 2 samples")
    return {name: (value - first[name]) / (last["time"] - first["time"])
            for name, value in last.items() if name in first and name != "time"}


def print_summary(arguments: argparse.Namespace) -> None:
    rates = collections.defaultdict(list)
    for path in arguments.files:
        samples = map(json.loads, path.read_text().splitlines())
        for name, rate in compute_rates(samples, arguments.start_time, arguments.end_time).items():
            rates[name].append((rate, str(path)))
    print(f"{'Per second':48} {'p50':>12} {'p90':>12} {'max':>12}  File of the max")
    for name, values in rates.items():
        values.sort()
        quantiles = (values[min(int(len(values) * quantile), len(values) - 1)][0] for quantile in (0.5, 0.9, 1))
        print(f"{name:48} {' '.join(f'{value:12.3f}' for value in quantiles)}  {values[-1][1]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="print this machine's samples")
    record.add_argument("--duration-s", type=float, required=True)
    record.add_argument("--interval-s", type=float, default=0.5)
    programs = ["kaskade", "kaskade-node", "kaskade-index", "kaskade-gateway", "etcd"]
    record.add_argument("--programs", nargs="*", default=programs)
    record.add_argument("--metrics-addresses", nargs="*", default=[], metavar="HOST:PORT")
    record.add_argument("--metrics", nargs="*", default=[], metavar="NAME")
    record.set_defaults(run=record_samples)
    summarize = commands.add_parser("summarize", help="print the quantiles over machines of each counter's rate")
    summarize.add_argument("--start-time", type=float, required=True, help="Unix time")
    summarize.add_argument("--end-time", type=float, required=True, help="Unix time")
    summarize.add_argument("files", nargs="+", type=Path)
    summarize.set_defaults(run=print_summary)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
