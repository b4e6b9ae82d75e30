"""Sorted segments keep every write through crashes during their sort, and serve gets and rebuilds."""

import time

import pytest

from cluster import harness
from promises.faults import (
    apply_faults,
    assert_no_damage_reports,
    assert_no_new_members,
    damage_file,
    read_all_keys_without_each_node,
)
from promises.stores import CAPACITY_BYTES, list_segments

OPTIONS = {"nodes": 3, "capacity_bytes": CAPACITY_BYTES, "sync_delay_ms": 2}


def list_sorted_segments(cluster, node):
    return set((cluster.directory / f"node-{node}/data/segments").glob("c*"))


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


def start_sort(cluster, recorder, generator, node):
    """Adds unsorted payloads, and returns soon after `node` has begun a new sorted segment."""
    recorder.create_objects(300, generator.choice((5000, 20_000)))
    previous_paths = list_sorted_segments(cluster, node)
    cluster.apply_fault("age-store", "all")
    harness.wait_until(lambda: list_sorted_segments(cluster, node) - previous_paths, f"node {node} sorts", timeout_s=40)
    time.sleep(generator.choice((0, 0, 0.02, 0.1, 0.5)))


@pytest.mark.long
def test_power_loss_during_a_sort(record_load, generator):
    with record_load(**OPTIONS) as (cluster, recorder):
        recorder.size_weights = {100: 1, 4096: 1}
        for _ in range(8):
            start_sort(cluster, recorder, generator, node := generator.randrange(3))
            target = generator.choice(("all", f"node:{node}"))
            cluster.apply_fault("power-loss", target, seed=generator.randrange(2**31))
            cluster.apply_fault("restart", target)
        read_all_keys_without_each_node(cluster, recorder)
        assert_no_damage_reports(cluster)
        assert_no_new_members(cluster)


@pytest.mark.long
@pytest.mark.parametrize("damage", ["payloads", "segments", "sorted segments", "index"])
def test_damage_during_a_sort(record_load, generator, damage):
    with record_load(**OPTIONS) as (cluster, recorder):
        recorder.size_weights = {100: 1, 4096: 1}
        node = generator.randrange(3)
        for _ in range(3):
            cluster.wait_until_clean()
            start_sort(cluster, recorder, generator, node)
            apply_faults(cluster, generator.choice(("kill", "stop")), node)
            paths = {
                "segments": list_segments(cluster, node),
                "sorted segments": sorted(list_sorted_segments(cluster, node)),
                "index": sorted(cluster.directory.glob(f"node-{node}/data/index/*")),
            }.get(damage, [])
            paths = [path for path in paths if path.stat().st_size]
            for path in generator.sample(paths, min(2, len(paths))):
                damage_file(path, generator)
            for _ in range(10 * (damage == "payloads")):
                cluster.apply_fault("corrupt", f"node:{node}", seed=generator.randrange(2**31))
            apply_faults(cluster, "restart", node)
        start_sort(cluster, recorder, generator, node)
        read_all_keys_without_each_node(cluster, recorder)


@pytest.mark.long
def test_disks_fill_and_empty_beside_sorts_and_crashes(record_load, generator):
    with record_load(**OPTIONS) as (cluster, recorder):
        for _ in range(4):
            start_sort(cluster, recorder, generator, generator.randrange(3))
            for node in generator.sample(range(3), generator.randint(1, 3)):
                apply_faults(cluster, "fill-disk", node)
            time.sleep(generator.choice((0.1, 1, 2)))
            nodes = generator.sample(range(3), generator.randint(1, 3))
            apply_faults(cluster, generator.choice(("kill", "power-loss", "stop")), *nodes)
            cluster.apply_fault("restart", "all")
            recorder.wait_for_writes()
        read_all_keys_without_each_node(cluster, recorder)
        assert_no_damage_reports(cluster)
        assert_no_new_members(cluster)
