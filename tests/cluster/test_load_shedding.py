"""A client whose thread cannot keep up refuses what cannot start before its timeout, and its answers stay right."""

import pytest


@pytest.mark.long
@pytest.mark.cores(6)
def test_one_client_refuses_what_its_thread_cannot_serve(unstarted_cluster):
    load = {"duration_s": 8, "ops_per_s": 700_000, "preload_objects": 5000, "mix": {"get": 9, "overwrite": 1},
            "sizes": [{"bytes": 64, "weight": 1}]}
    report = unstarted_cluster.run_bench({"cluster": {"nodes": 6, "racks": 3}, "load": load}, "--clients=1",
                                         "--timeout-s=2")
    assert report["violations"] == 0
    assert report["errors"] and all("lacks the CPU time" in error for error in report["errors"])
    assert len(report["failures_by_cause"]) == 1
