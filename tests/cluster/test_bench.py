"""`kaskade bench`, `bench-merge` and `bench-plot`."""

import collections
import json
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pytest

from cluster.harness import DEFAULT_LOAD, TIMEOUT_S, assert_no_errors, run_kaskade, start_bench, wait_until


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
    assert kill["map_to_write_ms"]["p50"] >= 8
    # Serial peering waits for the map. Otherwise the voters take over, which adds a hint and an offer to a write.
    assert kill["write_stall_ms"]["max"] >= (kill["fault_to_map_ms"] if peering == "serial" else 14)
    assert kill["time_to_clean_s"] is None and restart["time_to_clean_s"] > 0
    assert restart["recovery_bytes"] > 0 and restart["missed_bytes"] > 0
    assert report["node_cpu_us_per_op"] > 0 and report["clean_at_end"]

    assert f"{report['checked_requests']} operations" in run_kaskade("check", tmp_path / "history").stdout.decode()
    page = (tmp_path / "page.html").read_text()
    assert "<svg" in page and "restart node:1" in page and "src=" not in page
    report_path = unstarted_cluster.directory / "report.json"
    run_kaskade("bench-plot", report_path, report_path, "--svg", tmp_path / "plot.svg")
    assert list(ElementTree.parse(tmp_path / "plot.svg").getroot().itertext()).count("kill node:1") == 2


def test_network_faults_stall_requests_until_they_are_healed(unstarted_cluster):
    workload = make_workload(4, [(0.5, "none", "all"), (1, "slow-network", "all"), (2, "heal", "all")])
    workload["faults"][1]["network_delay_ms"] = 25
    workload["faults"].append({"at_s": 3, "action": "limit-link", "target": "rack:0", "mbit_per_s": 50})
    report = unstarted_cluster.run_bench(workload)
    assert_no_errors(report)
    control, delay, _, limit = report["faults"]
    assert control["affected_groups"] == control["probed_groups"] == 12 and control["write_stall_ms"]["p50"] >= 12
    assert delay["control_write_stall_ms"] == control["write_stall_ms"] and limit["control_write_stall_ms"] is None
    assert delay["read_stall_ms"]["p50"] >= 2 * 25 and delay["write_stall_ms"]["p50"] >= 4 * 25


def test_takeovers_are_counted_without_monitors(unstarted_cluster):
    outage = [(*step, f"monitor:{index}") for step in [(0.5, "kill"), (4, "restart")] for index in range(3)]
    report = unstarted_cluster.run_bench(make_workload(4.5, [*outage, (1, "pause", "node:1"), (4, "resume", "node:1")]))
    assert_no_errors(report)
    pause = next(fault for fault in report["faults"] if fault["action"] == "pause")
    assert report["takeovers"] >= pause["takeovers"] > pause["false_takeovers"] and pause["peered_groups"] == 0


def test_limited_link_and_slow_network_from_the_command_line(cluster):
    def measure_put_s(size):
        start = time.monotonic()
        cluster.put_object("key", bytes(size))
        return time.monotonic() - start

    cluster.apply_fault("limit-link", "all", mbit_per_s=8)
    assert measure_put_s(500_000) >= 0.45
    cluster.apply_fault("heal", "all")
    cluster.apply_fault("slow-network", "all", network_delay_ms=50)
    assert measure_put_s(1) >= 0.2
    fault = ["cluster", "fault", cluster.directory]
    assert b"per-s is -1" in run_kaskade(*fault, "limit-link", "all", "--mbit-per-s=-1", check=False).stderr
    assert b"only slow-network takes" in run_kaskade(*fault, "none", "all", "--network-delay-ms=1", check=False).stderr
    assert b"no gateway" in run_kaskade(*fault, "kill", "gateway", check=False).stderr


def test_s3_load_survives_faults_of_a_node_and_the_gateway(unstarted_cluster):
    faults = [(0.5, "pause", "node:1"), (2, "resume", "node:1"), (2.5, "kill", "gateway"), (3, "restart", "gateway")]
    sizes = [{"bytes": 0, "weight": 10}, {"bytes": 4096, "weight": 100}, {"bytes": 2_500_001, "weight": 1}]
    report = unstarted_cluster.run_bench(make_workload(4, faults, sizes=sizes), "--interface=s3")
    assert_no_errors(report)
    assert report["interface"] == "s3" and report["gateway_cpu_us_per_op"] > 0 and report["restarted_transfers"] > 0
    assert report["write_ms"]["p50"] >= 14 and report["write_ms"]["max"] >= 400
    assert report["faults"][0]["probed_groups"] == 6 and report["faults"][1]["missed_bytes"] > 0


@pytest.mark.parametrize("interface", ["native", "s3"])
def test_listings_are_measured_apart_and_outlive_a_silent_primary_without_monitors(unstarted_cluster, interface):
    faults = [*((1, "kill", f"monitor:{index}") for index in range(3)), (1.5, "pause", "node:1")]
    faults += [(5.5, "resume", "node:1"), *((5.5, "restart", f"monitor:{index}") for index in range(3))]
    workload = make_workload(6, faults, mix={"get": 4, "list": 1}, ops_per_s=100)
    workload["probes"] = {"lead_s": 0, "duration_s": 0}  # Their writes would start the takeovers.
    report = unstarted_cluster.run_bench(workload, f"--interface={interface}")
    assert_no_errors(report)
    assert report["listings"] > 0 and report["list_ms"]["p50"] >= 4 and report["restarted_transfers"] == 0


@pytest.mark.parametrize("interface", ["native", "s3"])
@pytest.mark.parametrize("range_bytes", [1000, 2 << 20])
def test_range_reads_and_multipart_uploads_are_verified(unstarted_cluster, interface, range_bytes):
    sizes = [{"bytes": 0}, {"bytes": 5000}, {"bytes": 11 << 20}]
    mix = {"get_range": 20, "create_multipart": 2, "overwrite": 1}
    workload = make_workload(3, mix=mix, sizes=sizes, range_bytes=range_bytes, ops_per_s=60, preload_objects=9)
    report = unstarted_cluster.run_bench(workload, f"--interface={interface}")
    assert_no_errors(report)
    assert 0 < report["read_bytes_per_s"] <= report["completed_ops_per_s"] * range_bytes


def test_s3_probes_reach_their_groups_and_tampering_is_a_violation(start_cluster, tmp_path):
    cluster = start_cluster(s3=True)
    workload = make_workload(600, [(0, "none", "node:1")], mix={"create": 1}, ops_per_s=0.001, preload_objects=4)
    path = write_workload(tmp_path, workload)
    process = start_bench(tmp_path / "log", "-c", cluster.config_path, "bench", path, "--interface=s3")

    def list_keys():
        return re.findall(r"\.s3/o/\S+", cluster.run("ls", ".s3/o/").stdout.decode())

    try:
        wait_until(lambda: len(list_keys()) > 12, "the keys of probes")
        keys = list_keys()
        cluster.run("rm", keys[0])
    finally:
        process.send_signal(signal.SIGINT)
    assert process.wait(TIMEOUT_S) != 0 and "violation on bench/" in (tmp_path / "log").read_text()
    for key in keys[4:12]:
        assert 1 in cluster.run_json("locate", key)["targets"]


def test_s3_deletes_without_objects_are_no_violation(unstarted_cluster):
    workload = make_workload(1, mix={"delete": 1}, preload_objects=0)
    assert_no_errors(unstarted_cluster.run_bench(workload, "--interface=s3"))


def test_s3_interface_needs_a_gateway(cluster, tmp_path):
    path = write_workload(tmp_path, make_workload(600))
    result = run_kaskade("-c", cluster.config_path, "bench", path, "--interface=s3", check=False)
    assert result.returncode != 0 and b"started with --s3" in result.stderr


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


def find_primary_probed_by_all(cluster, generator_count):
    """A generator probes the groups whose ID modulo `generator_count` is its index. A node may have none of those."""
    generators_by_node = collections.defaultdict(set)
    for group, row in enumerate(cluster.explain_groups(cluster.run_json("status")["group_count"])):
        for node in row["voters"]:
            generators_by_node[node].add(group % generator_count)
    statuses = cluster.get_nodes()
    nodes = [node for node, generators in generators_by_node.items() if len(generators) == generator_count]
    return max(nodes, key=lambda node: statuses[node]["primary_count"])


def start_generators(directory, arguments, records):
    def start_generator(index):
        return start_bench(directory / f"log-{index}", *arguments, "--generator", index, "--record", records[index])

    with ThreadPoolExecutor(len(records)) as executor:
        return list(executor.map(start_generator, range(len(records))))


def test_several_generators_list_only_the_keys_of_the_load(cluster, tmp_path):
    records = [tmp_path / f"record-{index}" for index in range(2)]
    path = write_workload(tmp_path, make_workload(1, mix={"create": 1, "list": 1}, ops_per_s=40))
    arguments = ["-c", cluster.config_path, "bench", path, "--generators=2", "--run-id", 4]
    assert [process.wait(TIMEOUT_S) for process in start_generators(tmp_path, arguments, records)] == [0, 0]
    run_kaskade("bench-merge", *records, "--json", tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert_no_errors(report)
    assert report["listings"] > 0


@pytest.mark.parametrize("fault_source", ["external", "map"])
def test_several_generators_report_a_fault_from_outside(cluster, tmp_path, fault_source):
    records = [tmp_path / f"record-{index}" for index in range(3)]
    # On an overloaded machine, false takeovers can leave the node only followers, whose pause starts no term.
    for run_id in range(5, 10):
        node = find_primary_probed_by_all(cluster, generator_count=3)
        target = f"node:{node}"
        declared_faults = [(1, "pause", target)] if fault_source == "external" else []
        path = write_workload(tmp_path, make_workload(5, declared_faults, ops_per_s=900))
        common = ["-c", cluster.config_path, "bench", path, "--generators=3"]
        common += ["--run-id", run_id, "--faults", fault_source]
        processes = start_generators(tmp_path, common, records)
        time.sleep(1)
        if cluster.get_node_status(node)["primary_count"] > 0:
            break
        assert [process.wait(TIMEOUT_S) for process in processes] == [0, 0, 0], (tmp_path / "log-0").read_text()
    else:
        pytest.fail("in each run, the node lost all its primaries before the pause")
    cluster.apply_fault("pause", target)
    assert [process.wait(TIMEOUT_S) for process in processes] == [0, 0, 0], (tmp_path / "log-0").read_text()
    assert "requests/s, 0 failed" in (tmp_path / "log-1").read_text()

    run_kaskade("bench-merge", *records, "--json", tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert_no_errors(report)
    assert report["generators"] == 3 and report["checked_requests"] > 4000
    fault = next(fault for fault in report["faults"] if fault["target"] == target)
    assert fault["affected_groups"] >= 12 and fault["peered_groups"] > 0 and fault["write_stall_ms"]["max"] > 0
    assert max(stalls["write_stall_ms"]["max"] for stalls in fault["generators"]) == fault["write_stall_ms"]["max"]
    if fault_source == "external":  # Each generator sends its share of the probes, 300 for each group.
        assert all(stalls["write_stall_ms"]["p50"] > 0 for stalls in fault["generators"])
        assert report["checked_requests"] > 4000 + 250 * fault["probed_groups"]

    assert b"3 generators" in run_kaskade("bench-merge", *records[:2], check=False).stderr
    records[1].write_bytes(records[1].read_bytes()[:-100])
    assert b"not a complete file" in run_kaskade("bench-merge", *records, check=False).stderr
    assert b"another run ID" in run_kaskade(*common, "--record", records[0], check=False).stderr
