"""`kaskade bench`, `bench-merge` and `bench-plot`."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pytest

from cluster.harness import DEFAULT_LOAD, TIMEOUT_S, assert_no_errors, run_kaskade, start_bench


def make_workload(duration_s, faults=(), **load):
    return {
        "cluster": {"nodes": 6, "racks": 3, "groups": 12, "sync_delay_ms": 8, "network_delay_ms": 1},
        "load": {"duration_s": duration_s, **DEFAULT_LOAD, **load},
        "probes": {"interval_ms": 20},
        "faults": [dict(zip(("at_s", "action", "target"), fault)) for fault in faults],
    }


def write_workload(directory, workload):
    path = directory / "workload.json"
    path.write_text(json.dumps(workload))
    return path


@pytest.mark.parametrize("peering", ["pipelined", "serial"])
def test_report_describes_a_failure_and_a_rejoin(unstarted_cluster, tmp_path, peering):
    workload = make_workload(6, [(1, "kill", "node:1"), (4, "restart", "node:1")])
    outputs = ["--history", tmp_path / "history", "--html", tmp_path / "page.html"]
    report = unstarted_cluster.run_bench(workload, "--peering", peering, *outputs)
    assert_no_errors(report)
    assert not any(map(unstarted_cluster.is_running, unstarted_cluster.list_process_names()))

    kill, restart = report["faults"]
    assert (kill["at_s"], kill["action"], kill["target"]) == (1, "kill", "node:1")
    assert (kill["affected_groups"], kill["excused_groups"]) == (6, 0)
    assert kill["peered_groups"] >= (6 if peering == "serial" else 1)
    # Lower bounds only: a write pays 4 one-way delays and a sync, and a map commit at least one of each.
    assert report["write_ms"]["p50"] >= 12 and kill["fault_to_map_ms"] >= 9
    assert kill["write_stall_ms"]["max"] >= kill["fault_to_map_ms"] and kill["map_to_write_ms"]["p50"] >= 8
    assert kill["time_to_clean_s"] is None and restart["time_to_clean_s"] > 0
    assert restart["recovery_bytes"] > 0 and restart["missed_bytes"] > 0
    assert report["node_cpu_us_per_op"] > 0 and report["clean_at_end"]

    assert f"{report['checked_requests']} operations" in run_kaskade("check", tmp_path / "history").stdout.decode()
    page = (tmp_path / "page.html").read_text()
    assert "<svg" in page and "restart node:1" in page and "src=" not in page
    report_path = unstarted_cluster.directory / "report.json"
    run_kaskade("bench-plot", report_path, report_path, "--svg", tmp_path / "plot.svg")
    assert list(ElementTree.parse(tmp_path / "plot.svg").getroot().itertext()).count("kill node:1") == 2


def test_groups_without_quorum_are_excused_and_their_requests_fail(unstarted_cluster):
    workload = make_workload(2, [(1, "kill", "rack:0"), (1, "kill", "rack:1")])
    report = unstarted_cluster.run_bench(workload, "--timeout-s=3")
    assert report["violations"] == 0 and report["failed_requests"] > 0
    assert [(fault["excused_groups"], fault["write_stall_ms"]) for fault in report["faults"]] == [(12, None)] * 2


def test_closed_loop_with_large_objects_can_run_twice_in_one_directory(unstarted_cluster):
    sizes = [{"bytes": 0, "weight": 1}, {"bytes": 3, "weight": 1}, {"bytes": 2_500_001, "weight": 1}]
    workload = make_workload(1, concurrency=4, preload_objects=20, sizes=sizes)
    del workload["load"]["ops_per_s"]
    for read_policy in ("pair", "primary"):
        report = unstarted_cluster.run_bench(workload, "--read-policy", read_policy)
        assert_no_errors(report)
        assert report["completed_ops_per_s"] > 0 and report["checked_keys"] >= 20


@pytest.mark.parametrize("tampering", [["put", "bench/00000007/00000003", "-"], ["rm", "bench/00000007/00000003"]])
def test_changed_or_lost_object_is_a_violation(cluster, tmp_path, tampering):
    path = write_workload(tmp_path, make_workload(600, mix={"create": 1}, ops_per_s=10))
    process = start_bench(tmp_path / "log", "-c", cluster.config_path, "bench", path, "--run-id=7")
    try:
        cluster.run(*tampering, stdin=b"other bytes")
    finally:
        process.send_signal(signal.SIGINT)
    assert process.wait(TIMEOUT_S) != 0
    assert "violation on bench/00000007/00000003" in (tmp_path / "log").read_text()


@pytest.mark.parametrize("ending", ["crash", "interrupt"])
def test_bench_stops_its_cluster_after_a_crash_or_an_interrupt(unstarted_cluster, tmp_path, ending):
    path = write_workload(tmp_path, make_workload(600))
    process = start_bench(tmp_path / "log", "bench", path, "--directory", unstarted_cluster.directory)
    try:
        unstarted_cluster.apply_fault("kill", "node:3")
    finally:
        process.send_signal(signal.SIGINT if ending == "crash" else signal.SIGTERM)
    assert process.wait(TIMEOUT_S) != 0
    assert ("node-3 exited" if ending == "crash" else "interrupted") in (tmp_path / "log").read_text()
    assert not any(map(unstarted_cluster.is_running, unstarted_cluster.list_process_names()))


@pytest.mark.parametrize(
    "faults, message",
    [
        ([(1, "explode", "node:1")], "unknown action"),
        ([(1, "kill", "node:6")], "no node:6"),
        ([(0.1, "wipe", "node:1")], "node-1 is running"),
    ],
)
def test_bad_fault_is_an_error(unstarted_cluster, tmp_path, faults, message):
    path = write_workload(tmp_path, make_workload(600, faults))
    result = run_kaskade("bench", path, "--directory", unstarted_cluster.directory, check=False)
    assert result.returncode != 0 and message in result.stderr.decode()


def test_unwritable_report_is_refused_before_the_run(unstarted_cluster, tmp_path):
    arguments = ["--directory", unstarted_cluster.directory, "--json", tmp_path / "missing/report.json"]
    result = run_kaskade("bench", write_workload(tmp_path, make_workload(600)), *arguments, check=False)
    assert result.returncode != 0 and b"missing/report.json" in result.stderr
    assert unstarted_cluster.list_process_names() == []


@pytest.mark.parametrize("fault_source", ["external", "map"])
def test_several_generators_report_a_fault_from_outside(cluster, tmp_path, fault_source):
    declared_faults = [(1, "pause", "node:2")] if fault_source == "external" else []
    path = write_workload(tmp_path, make_workload(5, declared_faults, ops_per_s=900))
    records = [tmp_path / f"record-{index}" for index in range(3)]
    common = ["-c", cluster.config_path, "bench", path, "--generators=3", "--run-id=5", "--faults", fault_source]

    def start_generator(index):
        return start_bench(tmp_path / f"log-{index}", *common, "--generator", index, "--record", records[index])

    with ThreadPoolExecutor(3) as executor:
        processes = list(executor.map(start_generator, range(3)))
    time.sleep(1)
    cluster.apply_fault("pause", "node:2")
    assert [process.wait(TIMEOUT_S) for process in processes] == [0, 0, 0], (tmp_path / "log-0").read_text()
    assert "requests/s, 0 failed" in (tmp_path / "log-1").read_text()

    run_kaskade("bench-merge", *records, "--json", tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert_no_errors(report)
    assert report["generators"] == 3 and report["checked_requests"] > 4000
    fault = next(fault for fault in report["faults"] if fault["target"] == "node:2")
    assert fault["affected_groups"] >= 12 and fault["peered_groups"] > 0 and fault["write_stall_ms"]["max"] > 0

    assert b"3 generators" in run_kaskade("bench-merge", *records[:2], check=False).stderr
    records[1].write_bytes(records[1].read_bytes()[:-100])
    assert b"not a complete file" in run_kaskade("bench-merge", *records, check=False).stderr
    assert b"another run ID" in run_kaskade(*common, "--record", records[0], check=False).stderr
