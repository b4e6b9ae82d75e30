#!/usr/bin/python3
"""Measures how fast a wiped node or rack is refilled with objects of each size, and what that costs small requests."""

import argparse
import json
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from measure import apply_override, format_ms

WORKLOAD_PATH = Path(__file__).parent.parent / "workloads" / "refill-beside-clients.json"


def run_program(program: str, *arguments: object) -> str:
    result = subprocess.run([program, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(result.stdout + result.stderr)
    return result.stdout


def run_bench(program: str, cluster: Path, workload: dict[str, Any]) -> dict[str, Any]:
    workload_path, report_path = cluster.with_name("workload.json"), cluster.with_name("report.json")
    workload_path.write_text(json.dumps(workload))
    run_program(program, "-c", cluster / "kaskade.toml", "bench", workload_path, "--json", report_path)
    report: dict[str, Any] = json.loads(report_path.read_text())
    return report


def drain_when_down(program: str, cluster: Path, target: str) -> None:
    """Does at once what the monitors do after 15 minutes."""
    config = ("-c", cluster / "kaskade.toml")
    while all(node["up"] for node in json.loads(run_program(program, *config, "status", "--json"))["nodes"]):
        time.sleep(0.05)
    run_program(program, *config, "drain", target)


def measure_refill(arguments: argparse.Namespace, workload: dict[str, Any], cluster: Path, size: int) -> str:
    options = [f"--{name.replace('_', '-')}={value}" for name, value in workload["cluster"].items()]
    run_program(arguments.program, "cluster", "start", cluster, *options)
    preload = {"duration_s": 0.01, "ops_per_s": 0.001, "mix": {"head": 1}, "sizes": [{"bytes": size}]}
    preload["preload_objects"] = max(arguments.total_mb * 10**6 // size, 1)
    run_bench(arguments.program, cluster, {"load": preload})
    if arguments.mbit_per_s:
        run_program(arguments.program, "cluster", "fault", cluster, "limit-link", "all",
                    f"--mbit-per-s={arguments.mbit_per_s}")
    if arguments.lost:
        drain_arguments = (arguments.program, cluster, arguments.target)
        threading.Thread(target=drain_when_down, args=drain_arguments, daemon=True).start()
    report = run_bench(arguments.program, cluster, workload)
    fault = next(fault for fault in reversed(report["faults"]) if fault["action"] != "limit-link")
    clean_s, recovered_mb = fault["time_to_clean_s"], fault["recovery_bytes"] / 1e6
    text = f"{size:>9} B: {recovered_mb:.0f} MB"
    text += f" in {clean_s:.2f} s, {recovered_mb / clean_s:.0f} MB/s" if clean_s else ", not clean"
    for kind in ("read", "write"):
        text += f"; {kind} p99 {format_ms(fault[f'until_clean_{kind}_p99_ms'])}"
        text += f" ({format_ms(report[f'normal_{kind}_ms'])})"
    return text + f"; {report['false_down_marks']} false marks, {report['failed_requests']} failed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("overrides", nargs="*", metavar="FIELD=JSON", help=f"changes to {WORKLOAD_PATH.name}")
    parser.add_argument("--program", default="build/release/bin/kaskade")
    parser.add_argument("--directory", default="/dev/shm", help="parent of the cluster's temporary directory")
    parser.add_argument("--sizes-kib", default="4,128,130,1024,65536")
    parser.add_argument("--total-mb", type=int, default=2000, help="of the objects of one size")
    parser.add_argument("--target", default="node:1", help="what is wiped")
    parser.add_argument("--lost", action="store_true", help="the target stays down, and other nodes take its groups")
    parser.add_argument("--mbit-per-s", type=int, help="limit of each node's link")
    arguments = parser.parse_intermixed_args()
    workload = json.loads(WORKLOAD_PATH.read_text())
    for override in arguments.overrides:
        apply_override(workload, override)
    if arguments.lost:
        del workload["faults"][1:]
    elif arguments.mbit_per_s:  # The restart ends the limit.
        workload["faults"].append(workload["faults"][-1] | {"action": "limit-link", "mbit_per_s": arguments.mbit_per_s})
    for fault in workload["faults"]:
        fault["target"] = arguments.target
    for size_kib in arguments.sizes_kib.split(","):
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
            cluster = Path(directory, "cluster")
            try:
                print(measure_refill(arguments, workload, cluster, int(size_kib) << 10), flush=True)
            finally:
                run_program(arguments.program, "cluster", "stop", cluster, "--kill")


if __name__ == "__main__":
    main()
