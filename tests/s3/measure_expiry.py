"""Measures the rate of expiry, and the latency of other requests beside it, with 1 ms messages and 8 ms syncs.

Usage, in tests/: python3 -m s3.measure_expiry NODES OBJECTS GATEWAYS REQUESTS_PER_S [GATEWAY_OPTION...]
"""

import contextlib
import json
import re
import sys
import time
from typing import Any

from cluster.harness import Cluster, fetch_metrics, run_kaskade, wait_until
from s3.endpoint import Endpoint, find_free_port, run_gateway

BUCKET = "kaskade-bench"
ROUND_COUNT = 3
INTERVAL_S = 2
PEAK_MIX = {"get": 81, "head": 2.3, "create": 11, "overwrite": 4, "delete": 1.7}
RULE = {"ID": "all", "Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}


def run_load(cluster: Cluster, interface: str, **load: object) -> Any:
    workload_path, report_path = cluster.directory / "workload.json", cluster.directory / "report.json"
    workload_path.write_text(json.dumps({"name": "expiry", "load": {"mix": PEAK_MIX, **load}}))
    arguments = ("bench", workload_path, "--interface", interface, "--json", report_path)
    run_kaskade("-c", cluster.config_path, *arguments, timeout_s=3600)
    return json.loads(report_path.read_text())


def read_counts(addresses: list[str], name: str) -> list[float]:
    pattern = rf"^kaskade_s3_{name}_total (\S+)"
    return [float(re.findall(pattern, fetch_metrics(address), re.MULTILINE)[0]) for address in addresses]


def measure_phase(cluster: Cluster, addresses: list[str], name: str, requests_per_s: int) -> None:
    start_time, start_counts = time.monotonic(), read_counts(addresses, "swept_keys")
    sizes = [{"bytes": 4096, "weight": 1}]
    report = run_load(cluster, "native", duration_s=6, ops_per_s=requests_per_s, preload_objects=5000, sizes=sizes)
    duration_s = time.monotonic() - start_time
    end_counts = read_counts(addresses, "swept_keys")
    rates = [round((end - start) / duration_s) for start, end in zip(start_counts, end_counts)]
    print(
        f"{name}: {sum(rates)} objects/s {rates}; p99 {report['read_ms']['p99']:.1f} ms for reads,"
        f" {report['write_ms']['p99']:.1f} ms for writes; lag {report['generator_lag_p99_ms']:.1f} ms",
        flush=True,
    )


def main(node_count: int, object_count: int, gateway_count: int, requests_per_s: int, options: list[str]) -> None:
    with Cluster() as cluster, contextlib.ExitStack() as gateways:
        cluster.start(nodes=node_count, racks=3, network_delay_ms=1, sync_delay_ms=8, s3=True)
        sizes = [{"bytes": 32, "weight": 1}]
        run_load(cluster, "s3", duration_s=1, concurrency=2048, preload_objects=object_count, sizes=sizes)
        cluster.apply_fault("stop", "gateway")
        addresses = []
        options += ["--lifecycle-day-s=1", f"--sweep-interval-s={INTERVAL_S}"]
        for _ in range(gateway_count):
            addresses.append(f"{cluster.get_host()}:{find_free_port(cluster)}")
            endpoint: Endpoint = gateways.enter_context(
                run_gateway(cluster, *options, "--metrics-address", addresses[-1])
            )[0]
        s3 = endpoint.create_client()
        time.sleep(3 * INTERVAL_S)
        for _ in range(ROUND_COUNT):
            measure_phase(cluster, addresses, "normal", requests_per_s)
            start_counts = read_counts(addresses, "swept_keys")
            s3.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": [RULE]})
            wait_until(
                lambda: all(end > start for start, end in zip(start_counts, read_counts(addresses, "swept_keys"))),
                "expiry on all gateways",
            )
            measure_phase(cluster, addresses, "expiry", requests_per_s)
            s3.delete_bucket_lifecycle(Bucket=BUCKET)
            time.sleep(3 * INTERVAL_S)
        print(f"failed steps: {sum(read_counts(addresses, 'lifecycle_failures')):.0f}")


if __name__ == "__main__":
    nodes, objects, gateways, requests = map(int, sys.argv[1:5])
    main(nodes, objects, gateways, requests, sys.argv[5:])
