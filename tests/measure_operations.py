"""Measures client latency and moved bytes while racks and nodes are added, drained, replaced and removed.

Usage: python3 tests/measure_operations.py    KASKADE_BINARY names the program (journal/earlier-figures.md).
"""

import contextlib
import json
import re
import time
from typing import Any, Iterator

from cluster import harness
from cluster.deployment import Deployment
from cluster.harness import fetch_metrics

RACK_COUNT = 5
RACK_SIZE = 6
GROUP_COUNT = 500
KINDS = ("write", "read")
LOAD: dict[str, Any] = {
    "ops_per_s": 2000,
    "preload_objects": 2000,
    "mix": {"get": 0.83, "overwrite": 0.17},
    "sizes": [{"bytes": 4096, "weight": 1}],
    "popularity": {"zipf": 0.99},
}


class MeasuredDeployment(Deployment):
    def __init__(self) -> None:
        super().__init__()
        self.running_nodes: set[int] = set()

    def start_nodes(self, nodes: range, rack: str) -> None:
        for node in nodes:
            self.start_node(node, "--metrics-address", f"{self.host}:{9500 + node}", rack=rack)
        self.running_nodes |= set(nodes)

    def wait_until_all_are_up(self) -> None:
        count = len(self.running_nodes)
        harness.wait_until(lambda: self.run_json("status")["up_node_count"] == count, f"{count} nodes are up")

    def read_recovery_bytes(self) -> float:
        pages = (fetch_metrics(f"{self.host}:{9500 + node}") for node in self.running_nodes)
        return sum(float(re.findall(r"\nkaskade_node_recovery_bytes_total (\S+)", page)[0]) for page in pages)

    def get_copy_counts(self) -> dict[int, int]:
        return {node["id"]: node["target_count"] for node in self.run_json("status")["nodes"]}

    @contextlib.contextmanager
    def measure(self, name: str) -> Iterator[None]:
        """The minimum is the mean payload of a group for each copy that some node must gain."""
        counts, start_bytes = self.get_copy_counts(), self.read_recovery_bytes()
        with self.run_verified_load(**LOAD) as report:
            start_time = time.monotonic()
            yield
            self.wait_until_clean()
            seconds = time.monotonic() - start_time
        stored_bytes = sum(json.loads(line)["size"] for line in self.run("ls", "--json").stdout.splitlines())
        gained_count = sum(max(count - counts.get(node, 0), 0) for node, count in self.get_copy_counts().items())
        moved_bytes, least_bytes = self.read_recovery_bytes() - start_bytes, gained_count * stored_bytes / GROUP_COUNT
        ratio = f"{moved_bytes / least_bytes:.2f}" if least_bytes else "-"
        latencies = " ".join(f"{kind} {report[f'{kind}_ms']['p99']}/{report[f'{kind}_ms']['max']}" for kind in KINDS)
        print(f"{name:14} {seconds:4.1f} s, {moved_bytes / 1e6:4.0f} MB = {ratio} x; p99/max {latencies}", flush=True)


def main() -> None:
    node_count = RACK_COUNT * RACK_SIZE
    deployment = MeasuredDeployment()
    with deployment:
        deployment.create(GROUP_COUNT, node_count)
        with deployment.config_path.open("a") as config:
            config.write("\n[injection]\nnetwork_delay_ms = 1\nsync_delay_ms = 8\n")
        deployment.start_etcd()
        deployment.start_monitors()
        for rack in range(RACK_COUNT):
            deployment.start_nodes(range(rack * RACK_SIZE, (rack + 1) * RACK_SIZE), f"r{rack}")
        deployment.wait_until_clean()
        with deployment.run_verified_load(**dict(LOAD, preload_objects=60000)):
            pass
        with deployment.measure("nothing"):
            time.sleep(2)
        with deployment.measure("drain a rack"):
            deployment.run("drain", "rack:r1")
        with deployment.measure("add a rack"):
            deployment.run("add", "rack:r1")
        deployment.run("maintenance", "on")
        deployment.start_nodes(range(node_count, node_count + RACK_SIZE), "new")
        deployment.wait_until_all_are_up()
        with deployment.measure("replace a rack"):
            deployment.run("replace", "rack:r2", "rack:new")
            deployment.run("maintenance", "off")
        with deployment.measure("drain a node"):
            deployment.run("drain", "node:0")
        removed_nodes = set(range(2 * RACK_SIZE, 3 * RACK_SIZE))
        deployment.running_nodes -= removed_nodes
        with deployment.measure("remove a rack"):
            deployment.stop_processes(*(f"node-{node}" for node in removed_nodes))
            deployment.run("remove", "rack:r2")
            time.sleep(1)


if __name__ == "__main__":
    main()
