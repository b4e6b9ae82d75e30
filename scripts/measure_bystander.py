#!/usr/bin/python3
"""Runs a workload beside an independent cluster of 3 nodes on the same cores, and prints the write stalls of both.

No fault or message reaches that bystander, so its longest write in a fault's window is what the shared machine adds.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from measure import apply_override, format_ms, set_listing_rate

BYSTANDER_WRITES_PER_S = 300


def start_bench(command: list[Any], directory: Path, name: str) -> tuple["subprocess.Popen[str]", float]:
    """Returns the process once its load has started, and the Unix time of that start."""
    command = command + [directory / f"{name}.json", "--json", directory / f"{name}-report.json"]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert process.stderr is not None
    line = ""
    for line in process.stderr:
        if match := re.search(r"load started at Unix time ([0-9.]+)", line):
            return process, float(match[1])
    raise SystemExit(f"bench ended before the load of the {name}: {line}")


def format_faults(report: dict[str, Any], timeline: dict[str, Any], offset_s: float) -> str:
    """`timeline` is the bystander's, whose load started `offset_s` after that of `report`."""
    lines = []
    for fault, following in zip(report["faults"], report["faults"][1:] + [{"at_s": float("inf")}]):
        if not fault["slowest_groups"]:
            continue
        start_s, end_s = fault["at_s"] - timeline["step_s"], min(following["at_s"], fault["at_s"] + 4)
        waits_ms = [wait_ms or 0 for index, wait_ms in enumerate(timeline["write_max_ms"])
                    if start_s <= offset_s + index * timeline["step_s"] < end_s]
        stalls = "/".join(format_ms(fault["write_stall_ms"], quantile) for quantile in ("p50", "p99", "max"))
        lines.append(f"{fault['action']} {stalls} at {fault['slowest_groups'][0]['at_s'] - fault['at_s']:+.2f} s"
                     f", bystander {max(waits_ms, default=0):.0f}, {fault['epochs']} epochs"
                     f", {fault['false_takeovers']} false")
    lines.append(f"lag {format_ms(report['generator_lag_p99_ms'])}, pages {format_ms(report.get('list_ms'))}"
                 f", {report['failed_requests']} failed, {report['violations']} violations")
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("overrides", nargs="*", metavar="FIELD=JSON")
    parser.add_argument("--program", default="build/release/bin/kaskade")
    parser.add_argument("--listings", type=float, help="pages a second, beside the other requests")
    arguments = parser.parse_intermixed_args()
    workload = json.loads(arguments.workload.read_text())
    for override in arguments.overrides:
        apply_override(workload, override)
    if arguments.listings is not None:
        set_listing_rate(workload["load"], arguments.listings)
    load = {"duration_s": workload["load"]["duration_s"], "ops_per_s": BYSTANDER_WRITES_PER_S, "mix": {"create": 1}}
    cores = sorted(os.sched_getaffinity(0))
    node_cores = ",".join(map(str, cores[:len(cores) - len(cores) // 4]))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        (directory / "workload.json").write_text(json.dumps(workload))
        (directory / "bystander.json").write_text(json.dumps({"load": load}))
        command = ["chrt", "--batch", "0", "taskset", "--cpu-list", node_cores, arguments.program, "cluster", "start"]
        command += [f"{name}/bystander", "--nodes=3", "--groups=16"]
        for field in ("sync_delay_ms", "network_delay_ms"):
            command.append(f"--{field.replace('_', '-')}={workload['cluster'].get(field, 0)}")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        try:
            command = [arguments.program, "bench", "--directory", f"{name}/cluster"]
            measured, start_time = start_bench(command, directory, "workload")
            command = [arguments.program, "-c", f"{name}/bystander/kaskade.toml", "bench", "--clients=1"]
            bystander, bystander_start_time = start_bench(command, directory, "bystander")
            for process in (bystander, measured):
                process.communicate()
        finally:
            subprocess.run([arguments.program, "cluster", "stop", "--kill", f"{name}/bystander"], check=True)
        report, bystander_report = (json.loads((directory / f"{prefix}-report.json").read_text())
                                    for prefix in ("workload", "bystander"))
    print(format_faults(report, bystander_report["timeline"], bystander_start_time - start_time))


if __name__ == "__main__":
    main()
