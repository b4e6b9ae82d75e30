"""Sorted segments keep every write through crashes during their sort, and serve gets and rebuilds."""

import pytest

from cluster import harness
from promises.faults import apply_faults, read_all_keys_without_each_node


def list_sorted_segments(cluster, node):
    return {path.name for path in (cluster.directory / f"node-{node}/data/segments").glob("c*")}


@pytest.mark.cores(2)
def test_crashes_during_sorts(record_load, generator):
    with record_load(nodes=3, capacity_bytes=1 << 30, sync_delay_ms=0, network_delay_ms=0) as (cluster, recorder):
        recorder.size_weights = {0: 1, 100: 10, 4096: 10, 200_000: 1}
        recorder.create_objects(500, 4096)
        for node in generator.sample(range(3), 3):
            recorder.create_objects(200, 4096)
            old_segments = list_sorted_segments(cluster, node)
            apply_faults(cluster, "age-store", node)
            harness.wait_until(lambda: list_sorted_segments(cluster, node) - old_segments, f"node {node} sorts")
            apply_faults(cluster, generator.choice(("kill", "power-loss")), node)
            apply_faults(cluster, "restart", node)
            cluster.wait_until_clean()
        read_all_keys_without_each_node(cluster, recorder)


@pytest.mark.cores(2)
def test_rebuild_from_sorted_stores_with_cold_caches(unstarted_cluster):
    report = unstarted_cluster.run_bench({
        "cluster": {"nodes": 4, "racks": 4, "groups": 8},
        "cold_start": {"device": "flash", "page_cache_mb": 64},
        "load": {"duration_s": 3, "ops_per_s": 300, "preload_objects": 4000,
                 "mix": {"get": 6, "head": 1, "overwrite": 1, "create": 1, "delete": 1},
                 "sizes": [{"bytes": 4096, "weight": 200}, {"bytes": 200_000, "weight": 5}, {"bytes": 9_000_000}]},
        "faults": [{"at_s": 1, "action": action, "target": "node:0"} for action in ("kill", "wipe", "restart")]})
    assert report["violations"] == report["failed_requests"] == 0
    assert report["faults"][-1]["time_to_clean_s"] is not None
    assert list_sorted_segments(unstarted_cluster, 1)
