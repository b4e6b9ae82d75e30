#!/usr/bin/python3
"""Runs a workload through one real FIFO link that all its clients share: with its smallest size only, and whole.

Needs root. It runs in a network namespace of its own, where the kernel limits the clients' connections on the loopback.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from measure import apply_override, format_report

PORT_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
FIRST_CLIENT_PORT = 0xE000


def run_command(command: str) -> None:
    result = subprocess.run(command.split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        raise SystemExit(f"{command}: {result.stdout}")


def limit_later_connections(mbit_per_s: int) -> None:
    """The queues are on the receiving side, so that no sender's kernel sees them, as with those of a switch."""
    PORT_RANGE_PATH.write_text(f"{FIRST_CLIENT_PORT} 65535")
    run_command("tc qdisc add dev lo ingress")
    for field in ("sport", "dport"):
        run_command(f"ip link add name {field}0 up mtu 65536 type ifb")
        run_command(f"tc qdisc add dev {field}0 root tbf rate {mbit_per_s}mbit burst 80k latency 200ms")
        run_command(
            f"tc filter add dev lo ingress protocol ip u32 match ip protocol 6 0xff"
            f" match ip {field} {FIRST_CLIENT_PORT} {FIRST_CLIENT_PORT:#x} action mirred egress redirect dev {field}0"
        )


def run_workload(arguments: argparse.Namespace, directory: str, workload: dict[str, Any]) -> str:
    Path(directory, "workload.json").write_text(json.dumps(workload))
    run_command(
        f"{arguments.program} -c {directory}/cluster/kaskade.toml bench {directory}/workload.json"
        f" --clients {arguments.clients} --json {directory}/report.json"
    )
    report = json.loads(Path(directory, "report.json").read_text())
    return (
        f"{format_report(report)}, {report['false_takeovers']} false takeovers"
        f", {report['false_down_marks']} false down marks"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("overrides", nargs="*", metavar="FIELD=JSON", help="for example load.duration_s=5")
    parser.add_argument("--program", default="build/release/bin/kaskade")
    parser.add_argument("--clients", type=int, default=1)
    parser.add_argument("--mbit-per-s", type=int, default=400)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--congestion-control", help="default: that of the machine")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_intermixed_args()
    if not arguments.in_namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    workload = json.loads(arguments.workload.read_text())
    for override in arguments.overrides:
        apply_override(workload, override)
    load = workload["load"]
    run_command(f"ip link set lo up mtu {arguments.mtu}")
    if name := arguments.congestion_control:
        run_command(f"ip route replace local 127.0.0.0/8 dev lo table local congctl {name}")
    PORT_RANGE_PATH.write_text(f"32768 {FIRST_CLIENT_PORT - 1}")
    options = " ".join(f"--{name.replace('_', '-')} {value}" for name, value in workload["cluster"].items())
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        try:
            run_command(f"{arguments.program} cluster start {directory}/cluster {options}")
            # This opens the connections between the nodes.
            run_workload(arguments, directory, {"load": load | {"duration_s": 1}})
            limit_later_connections(arguments.mbit_per_s)
            print("control:", run_workload(arguments, directory, {"load": load | {"sizes": load["sizes"][:1]}}))
            print("all sizes:", run_workload(arguments, directory, {"load": load}))
        finally:
            run_command(f"{arguments.program} cluster stop {directory}/cluster --kill")


if __name__ == "__main__":
    main()
