"""`bench` does not charge a fault with the waits of an earlier excused outage."""

import pytest

OUTAGE_END_S = 7
DURATION_S = 12


@pytest.mark.parametrize("delay_s", [0.01, 3])
def test_fault_after_an_excused_outage_has_only_its_own_stall(unstarted_cluster, delay_s):
    faults = [{"at_s": 1, "action": "kill", "target": f"rack:{rack}"} for rack in range(3)]
    faults.append({"at_s": OUTAGE_END_S, "action": "restart", "target": "all"})
    faults.append({"at_s": OUTAGE_END_S + delay_s, "action": "none", "target": "node:0"})
    load = {"duration_s": DURATION_S, "ops_per_s": 100, "preload_objects": 100, "mix": {"get": 0.5, "create": 0.5}}
    cluster = {"nodes": 3, "racks": 3, "groups": 8, "sync_delay_ms": 8, "network_delay_ms": 1}
    report = unstarted_cluster.run_bench({"cluster": cluster, "load": load, "faults": faults})
    stall_ms = report["faults"][-1]["write_stall_ms"]["max"]
    # On a busy machine the last write ends long after the load.
    timeline = report["timeline"]
    waits_ms = enumerate(timeline["write_max_ms"], start=1)
    last_end_ms = max(1000 * step * timeline["step_s"] + (wait_ms or 0) for step, wait_ms in waits_ms)
    assert stall_ms <= last_end_ms - 1000 * OUTAGE_END_S
