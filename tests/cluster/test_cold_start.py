"""Nodes on modeled devices."""

import json


def test_cold_start_makes_gets_read_the_modeled_device(unstarted_cluster):
    cluster = unstarted_cluster
    report = cluster.run_bench({
        "cluster": {"nodes": 3, "groups": 4},
        "cold_start": {"device": "flash", "page_cache_mb": 1},
        "load": {"duration_s": 1, "ops_per_s": 200, "preload_objects": 2000, "mix": {"get": 1}}})
    assert report["violations"] == report["failed_requests"] == 0
    load_read_count = sum(device["reads"] for device in report["devices"])
    assert load_read_count > 50
    counters = json.loads(cluster.run("cluster", "device-counters", cluster.directory).stdout)
    assert len(counters) == 3
    assert sum(device["reads"] for device in counters) > load_read_count
