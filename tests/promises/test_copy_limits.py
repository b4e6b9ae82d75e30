"""Limits of voter changes, catch-up and `wait-clean`."""

import contextlib
import json
import time

import pytest

from cluster.harness import start_bench, wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.processes import kill_child
from promises.clients import NativeClient
from promises.faults import apply_faults
from promises.history import Outcome


def list_replicas(cluster):
    row = cluster.run_json("locate", "key")
    return [node for node in row["voters"] if node != row["primary"]]


@mark_known_issue("only a monitor can end a voter change that has begun", is_certain=False)
def test_a_group_serves_on_two_voters_if_the_monitors_fail_during_its_move(start_cluster):
    cluster = start_cluster(groups=1)
    cluster.wait_until_clean()
    drained_voter, failing_voter = list_replicas(cluster)
    new_target = (drained_voter + 3) % 6
    with contextlib.closing(NativeClient(cluster.config_path, 3000)) as client:
        cluster.apply_fault("slow-network", f"node:{new_target}", network_delay_ms=300)
        cluster.run("drain", f"node:{drained_voter}")

        def has_change_begun():
            explanation = cluster.run_json("explain", 0)
            return "changing its voters" in str(explanation) or new_target in explanation["voters"]

        wait_until(has_change_begun, "the voter change begins")
        for monitor in range(3):
            cluster.apply_fault("kill", f"monitor:{monitor}")
        apply_faults(cluster, "kill", new_target, failing_voter)
        assert_promise(client.put("key", "value:100", None).outcome is Outcome.OK, "the put failed")


def assert_replica_catches_up(start_cluster, rate_options, timeout_s):
    cluster = start_cluster(nodes=3, groups=1)
    replica = list_replicas(cluster)[0]
    apply_faults(cluster, "kill", replica)
    workload_path = cluster.directory / "workload.json"
    load = {"duration_s": 3600, **rate_options, "mix": {"create": 1}, "sizes": [{"bytes": 128, "weight": 1}]}
    workload_path.write_text(json.dumps({"load": load}))
    process = start_bench(cluster.directory / "load.log", "-c", cluster.config_path, "bench", workload_path)
    try:
        time.sleep(3)
        apply_faults(cluster, "restart", replica)
        cluster.apply_fault("slow-network", f"node:{replica}", network_delay_ms=300)
        result = cluster.run("wait-clean", "--timeout-s", timeout_s, check=False)
        assert_promise(result.returncode == 0, "it is still behind")
    finally:
        kill_child(process)


def test_a_replica_catches_up_beside_thousands_of_creates_in_each_round_trip(start_cluster):
    assert_replica_catches_up(start_cluster, {"ops_per_s": 5000}, timeout_s=45)


@pytest.mark.cores(2)
@mark_known_issue("a catch-up copies at most 64 pages of a group in each round trip", is_certain=False)
def test_a_replica_catches_up_beside_unlimited_creates(start_cluster):
    assert_replica_catches_up(start_cluster, {"concurrency": 600}, timeout_s=5)


def write_beside_hung_disk(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    cluster.apply_fault("slow-disk", f"node:{list_replicas(cluster)[0]}", sync_delay_ms=60_000)
    time.sleep(0.5)  # The node reads its injected faults periodically.
    cluster.put_object("key", b"value")
    return cluster


def test_wait_clean_fails_directly_after_a_write_that_a_hung_disk_lacks(start_cluster):
    cluster = write_beside_hung_disk(start_cluster)
    assert_promise(cluster.run("wait-clean", "--timeout-s=1", check=False).returncode != 0, "wait-clean succeeded")


def test_status_is_not_clean_directly_after_a_write_that_a_hung_disk_lacks(start_cluster):
    cluster = write_beside_hung_disk(start_cluster)
    assert_promise(not cluster.run_json("status")["clean"], "status reports a clean cluster")
