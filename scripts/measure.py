#!/usr/bin/python3
"""Runs one workload with changed fields on a new local cluster, and prints its main figures on one line."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any


def apply_override(workload: dict[str, Any], override: str) -> None:
    path, value = override.split("=", 1)
    *parents, field = path.split(".")
    for parent in parents:
        workload = workload[parent]
    workload[field] = json.loads(value)


def format_report(report: dict[str, Any]) -> str:
    text = f"{report['completed_ops_per_s']:.0f} ops/s, {report['node_rss_max_mb']:.0f} MB"
    if report["completed_ops_per_s"]:
        text += f", node {report['node_cpu_us_per_op']:.1f} us, client {report['client_cpu_us_per_op']:.1f} us"
    for kind, rate_field in (("read", "read_bytes_per_s"), ("write", "written_bytes_per_s")):
        if report[rate_field]:
            wait_ms = report[f"{kind}_ms"]
            text += f", {kind} {wait_ms['p50']:.2f}/{wait_ms['p99']:.2f} ms {report[rate_field] / 1e6:.0f} MB/s"
    for size in report["sizes"] if len(report["sizes"]) > 1 else []:
        if size["reads"] and size["writes"]:
            text += f", p99 at {size['bytes']} B {size['read_ms']['p99']:.1f}/{size['write_ms']['p99']:.1f} ms"
    for fault in report["faults"][-1:]:
        if fault["recovery_bytes"] and fault["time_to_clean_s"]:
            text += f", recovered {fault['recovery_bytes'] / 1e6:.0f} MB in {fault['time_to_clean_s']:.2f} s"
            text += f" (metadata in {fault['time_to_current_metadata_s']} s)"
    return text + f", {report['failed_requests']} failed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("overrides", nargs="*", metavar="FIELD=JSON", help="for example load.duration_s=5")
    parser.add_argument("--program", default="build/release/bin/kaskade")
    parser.add_argument("--directory", default="/dev/shm", help="parent of the cluster's temporary directory")
    parser.add_argument("--clients", help="passed to kaskade bench")
    arguments = parser.parse_intermixed_args()
    workload = json.loads(arguments.workload.read_text())
    for override in arguments.overrides:
        apply_override(workload, override)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        workload_path, report_path = Path(directory, "workload.json"), Path(directory, "report.json")
        workload_path.write_text(json.dumps(workload))
        command = [arguments.program, "bench", workload_path, "--directory", f"{directory}/cluster"]
        command += ["--json", report_path, *(["--clients", arguments.clients] if arguments.clients else [])]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if result.returncode != 0:
            raise SystemExit(result.stdout)
        print(format_report(json.loads(report_path.read_text())))


if __name__ == "__main__":
    main()
