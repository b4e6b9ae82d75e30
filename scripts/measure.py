#!/usr/bin/python3
"""Runs one workload with changed fields on a new local cluster, and prints its main figures and stalls."""

import argparse
import json
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

SMALL_NODE_COUNT = 60
SMALL_RACK_COUNT = 12


def apply_override(workload: dict[str, Any], override: str) -> None:
    path, value = override.split("=", 1)
    *parents, field = path.split(".")
    for parent in parents:
        workload = workload.setdefault(parent, {})
    workload[field] = json.loads(value)


def shrink_workload(workload: dict[str, Any]) -> None:
    """Keeps the groups and the load of each node."""
    cluster, load = workload["cluster"], workload["load"]
    factor = min(SMALL_NODE_COUNT / cluster["nodes"], 1)
    for table, field in ((cluster, "nodes"), (cluster, "groups"), (load, "ops_per_s"), (load, "preload_objects")):
        if field in table:
            table[field] = round(table[field] * factor)
    cluster["racks"] = min(cluster["racks"], SMALL_RACK_COUNT)


def set_listing_rate(load: dict[str, Any], pages_per_s: float) -> None:
    """Keeps the rates of the other requests."""
    rate_per_weight = load["ops_per_s"] / sum(load["mix"].values())
    load["mix"]["list"] = pages_per_s / rate_per_weight
    load["ops_per_s"] = rate_per_weight * sum(load["mix"].values())


def format_ms(value: dict[str, float] | float | None, quantile: str = "p99") -> str:
    if isinstance(value, dict):
        value = value[quantile]
    return "-" if value is None else "failed" if value >= 1e18 else f"{value:.1f}"


def format_stalls(report: dict[str, Any]) -> str:
    lines = []
    for fault in report["faults"]:
        if not fault["affected_groups"]:
            continue
        line = f"{fault['at_s']:5g} s {fault['action']:>12} {fault['target']:8}"
        for kind in ("write", "read"):
            stall, control = fault[f"{kind}_stall_ms"], fault[f"control_{kind}_stall_ms"]
            line += f" {kind} {format_ms(stall):>6} ({format_ms(control)})"
            line += f" max {format_ms(stall, 'max'):>6} ({format_ms(control, 'max')}) |"
        line += f" settled write {format_ms(fault['settled_write_p99_ms'])}, map {format_ms(fault['fault_to_map_ms'])}"
        line += f", peered {fault['peered_groups']}, takeovers {fault['takeovers']} ({fault['false_takeovers']} false)"
        if resume_ms := fault.get("resume_ms"):
            line += f", resume {format_ms(resume_ms)} max {format_ms(resume_ms, 'max')}"
        lines.append(line)
    lines.append(
        f"p99 in ms (control). Normal write {format_ms(report['normal_write_ms'])}"
        f", read {format_ms(report['normal_read_ms'])}, lag {format_ms(report['generator_lag_p99_ms'])}"
        f"{' (VOID)' if report['void'] else ''}; {report['takeovers']} takeovers ({report['false_takeovers']} false)"
        f", {report['false_down_marks']} false down marks"
    )
    return "\n".join(lines)


def format_report(report: dict[str, Any]) -> str:
    text = f"{report['completed_ops_per_s']:.0f} ops/s, {report['node_rss_max_mb']:.0f} MB"
    if report["completed_ops_per_s"]:
        text += f", node {report['node_cpu_us_per_op']:.1f} us, client {report['client_cpu_us_per_op']:.1f} us"
    if report.get("gateway_cpu_us_per_op"):
        text += f", gateway {report['gateway_cpu_us_per_op']:.1f} us"
    for kind, rate_field in (("read", "read_bytes_per_s"), ("write", "written_bytes_per_s")):
        if report[rate_field]:
            wait_ms = report[f"{kind}_ms"]
            text += f", {kind} {wait_ms['p50']:.2f}/{wait_ms['p99']:.2f} ms {report[rate_field] / 1e6:.0f} MB/s"
    if report["listings"]:
        text += f", {report['listings']} pages {format_ms(report['list_ms'], 'p50')}/{format_ms(report['list_ms'])} ms"
    if report["listings"] or report.get("index_cores"):
        text += f", cores of nodes {report['node_cores']:.2f} and index {report.get('index_cores') or 0:.2f}"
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
    parser.add_argument("--interface", help="passed to kaskade bench")
    parser.add_argument("--listings", type=float, help="pages a second, beside the other requests of an open loop")
    parser.add_argument("--small", action="store_true", help=f"scale the workload down to {SMALL_NODE_COUNT} nodes")
    parser.add_argument("--json", type=Path, help="keep the full report in this file")
    arguments = parser.parse_intermixed_args()
    workload = json.loads(arguments.workload.read_text())
    if arguments.small:
        shrink_workload(workload)
    for override in arguments.overrides:
        apply_override(workload, override)
    if arguments.listings is not None:
        set_listing_rate(workload["load"], arguments.listings)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        workload_path, report_path = Path(directory, "workload.json"), Path(directory, "report.json")
        workload_path.write_text(json.dumps(workload))
        command = [arguments.program, "bench", workload_path, "--directory", f"{directory}/cluster"]
        command += ["--json", report_path]
        for option in ("clients", "interface"):
            if value := getattr(arguments, option):
                command += [f"--{option}", value]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if arguments.json and report_path.exists():
            shutil.copy(report_path, arguments.json)
        if result.returncode != 0:
            raise SystemExit(result.stdout)
        report = json.loads(report_path.read_text())
    if report["faults"]:
        print(format_stalls(report))
    print(format_report(report))


if __name__ == "__main__":
    main()
