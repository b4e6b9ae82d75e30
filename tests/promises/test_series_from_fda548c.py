"""An upgraded replica catches up from a primary of commit fda548c, whose program KASKADE_FDA548C_BINARY names."""

import json
import os
import time
from pathlib import Path

import pytest

from cluster import harness
from cluster.known_issues import assert_promise
from cluster.processes import kill_child
from cluster.releases import BINARIES
from promises.faults import apply_faults
from promises.test_copy_limits import list_replicas

pytestmark = pytest.mark.skipif("KASKADE_FDA548C_BINARY" not in os.environ, reason="KASKADE_FDA548C_BINARY is not set")


def test_an_upgraded_replica_catches_up_from_a_busy_primary_of_fda548c(start_cluster, monkeypatch):
    monkeypatch.setattr(harness, "BINARY", Path(os.environ["KASKADE_FDA548C_BINARY"]))
    cluster = start_cluster(nodes=3, groups=1, eviction_delay_ms=60_000)
    primary, replica = cluster.run_json("locate", "key")["primary"], list_replicas(cluster)[0]
    apply_faults(cluster, "stop", replica)
    workload_path = cluster.directory / "workload.json"
    load = {"duration_s": 3600, "ops_per_s": 7500, "mix": {"create": 1}, "sizes": [{"bytes": 128, "weight": 1}]}
    workload_path.write_text(json.dumps({"load": load}))
    process = harness.start_bench(cluster.directory / "load.log", "-c", cluster.config_path, "bench", workload_path)
    try:
        time.sleep(2)
        monkeypatch.setattr(harness, "BINARY", BINARIES["new"])
        apply_faults(cluster, "restart", replica)
        cluster.apply_fault("slow-network", f"node:{replica}", network_delay_ms=50)
        result = cluster.run("wait-clean", "--timeout-s=40", check=False)
        close_count = cluster.read_log(f"node-{primary}").count("unknown message type")
        assert_promise(result.returncode == 0, f"it is still behind, after {close_count} closed connections")
    finally:
        kill_child(process)
