"""`bench` does not charge a fault with the waits of an earlier excused outage."""

from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger

OUTAGE_END_S = 7
DURATION_S = 12


@parametrize_trigger(mark_known_issue("a wait's start moves only if its group was excused directly before the fault"))
def test_fault_after_an_excused_outage_has_only_its_own_stall(unstarted_cluster, has_trigger):
    faults = [{"at_s": 1, "action": "kill", "target": f"rack:{rack}"} for rack in range(3)]
    faults.append({"at_s": OUTAGE_END_S, "action": "restart", "target": "all"})
    faults.append({"at_s": OUTAGE_END_S + (0.01 if has_trigger else 3), "action": "none", "target": "node:0"})
    load = {"duration_s": DURATION_S, "ops_per_s": 100, "preload_objects": 100, "mix": {"get": 0.5, "create": 0.5}}
    cluster = {"nodes": 3, "racks": 3, "groups": 8, "sync_delay_ms": 8, "network_delay_ms": 1}
    report = unstarted_cluster.run_bench({"cluster": cluster, "load": load, "faults": faults})
    stall_ms = report["faults"][-1]["write_stall_ms"]["max"]
    assert_promise(stall_ms <= 1000 * (DURATION_S - OUTAGE_END_S), stall_ms)
