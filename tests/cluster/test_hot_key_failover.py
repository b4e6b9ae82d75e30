"""A failover under tens of thousands of concurrent requests for one key marks no running node down."""

import pytest

from cluster.harness import assert_no_errors
from cluster.known_issues import assert_promise


@pytest.mark.long
@pytest.mark.cores(4)
def test_retries_of_a_hot_key_cause_no_false_down_mark(unstarted_cluster):
    report = unstarted_cluster.run_bench({
        "cluster": {"nodes": 6, "racks": 3, "groups": 96, "sync_delay_ms": 8, "network_delay_ms": 1,
                    "capacity_bytes": 1_500_000_000},
        "load": {"duration_s": 12, "concurrency": 40_000, "preload_objects": 1, "mix": {"get": 1, "overwrite": 1},
                 "sizes": [{"bytes": 4096, "weight": 1}]},
        "faults": [{"at_s": 5, "action": "kill", "target": "rack:0"},
                   {"at_s": 8, "action": "restart", "target": "rack:0"}],
        "probes": {"duration_s": 1, "interval_ms": 200},
    })
    assert_no_errors(report)
    assert_promise(report["false_down_marks"] == 0, f"{report['false_down_marks']} false down marks")
