"""Copies avoid shared hosts, and each disk's share of the bytes follows its size and its weight."""

import os
import socket

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.deployment import Deployment
from cluster.harness import DEFAULT_LOAD, assert_no_errors, fetch_metrics, wait_until

MEBIBYTE = 2**20


def list_risks(cluster):
    risks = cluster.run_json("status")["single_points_of_failure"]
    return {f"{risk['kind']}:{risk['name']}": risk["group_count"] for risk in risks}


def get_target_counts(cluster):
    cluster.wait_until_clean()
    return [status["target_count"] for status in cluster.get_nodes().values()]


def test_every_group_outlives_a_host_in_two_racks(start_cluster):
    cluster = start_cluster(nodes=12, racks=2, nodes_per_host=3, groups=64, index_servers=0, eviction_delay_ms=1000)
    risks = list_risks(cluster)
    assert risks.keys() == {"rack:0", "rack:1"} and sum(risks.values()) == 64
    assert b"the loss of rack 1 would stop" in cluster.run("status").stdout
    cluster.wait_until_clean()
    cluster.run("ok-to-stop", "host:2")
    with cluster.run_verified_load():
        cluster.apply_fault("kill", "host:2")
        wait_until(lambda: cluster.run_json("status")["up_node_count"] == 9, "the host is down")
        hosts = {node: status["host"] for node, status in cluster.get_nodes().items()}

        def has_three_live_hosts(row):
            return len({hosts[voter] for voter in row["voters"]} - {"2"}) == 3

        wait_until(lambda: all(map(has_three_live_hosts, cluster.explain_groups(64))), "stand-ins vote on other hosts")
    assert cluster.run_json("status")["serving"]


def test_copies_leave_a_shared_host_once_a_third_host_is_added(start_cluster):
    cluster = start_cluster(nodes=4, racks=1, nodes_per_host=2, groups=16, auto_split="false")
    assert list_risks(cluster).keys() == {"host:0", "host:1", "rack:0"}
    with cluster.run_verified_load():
        cluster.start(nodes=6)
        cluster.run("add", "host:2")
        assert get_target_counts(cluster) == [8] * 6
    assert list_risks(cluster) == {"rack:0": 16}


def test_status_names_one_machine_whose_nodes_claim_three_racks():
    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=16)
        assert list_risks(deployment) == {f"host:{socket.gethostname()}": 16}


def test_metrics_are_utf8_although_a_host_name_is_not():
    with Deployment() as deployment:
        deployment.create(group_count=4, node_count=3)
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(3):
            deployment.start_node(node, "--host", os.fsdecode(b'a"\xff'))
        deployment.wait_until_clean()
        leader_index = deployment.run_json("status")["leader_index"]
        metrics = fetch_metrics(f"{deployment.host}:{9050 + leader_index}")
        assert r'kaskade_monitor_groups_at_risk{kind="host",name="a\"\\xff"} 4' in metrics.splitlines()


def test_only_a_new_weight_option_overrides_reweight():
    def restart_and_get_weight(*options):
        deployment.stop_processes("node-0")
        deployment.wait_for_node(0, up=False)
        deployment.start_node(0, *options)
        deployment.wait_for_node(0, up=True)
        return deployment.get_node_status(0)["weight"]

    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=4)
        assert restart_and_get_weight("--weight", 400) == 400
        assert restart_and_get_weight() == 100
        assert restart_and_get_weight("--weight", 400) == 400
        deployment.run("reweight", "node:0", 50)
        assert restart_and_get_weight("--weight", 400) == 50
        assert restart_and_get_weight() == 50
        assert restart_and_get_weight("--weight", 200) == 200


def test_shares_follow_disks_and_weights(start_cluster):
    cluster = start_cluster(nodes=6, groups=40, capacity_bytes=2**30, disk_ratios="1,4")
    assert get_target_counts(cluster) == [8, 8, 8, 32, 32, 32]
    with cluster.run_verified_load():
        cluster.run("reweight", "node:0", 400)
        assert get_target_counts(cluster) == [20, 8, 8, 20, 32, 32]
    for action in ("stop", "restart"):
        cluster.apply_fault(action, "node:0")
    assert get_target_counts(cluster) == [20, 8, 8, 20, 32, 32]
    assert cluster.get_node_status(0)["weight"] == 400
    for weight in (0, -1, "heavy"):
        assert cluster.run("reweight", "node:0", weight, check=False).returncode != 0


def test_node_with_large_groups_gives_some_away(start_cluster):
    cluster = start_cluster(nodes=6, groups=64, capacity_bytes=256 * MEBIBYTE)
    large_keys = [key for key in make_keys(80, 12) if 0 in cluster.run_json("locate", key.decode())["targets"]][:24]
    objects = {key: os.urandom(MEBIBYTE) for key in large_keys}
    objects |= {key: os.urandom(16384) for key in make_keys(1024, 20)}
    with BulkClient(cluster) as client:
        codes = count_codes(run_requests(lambda key: client.put_object(key, objects[key]), list(objects)))
        assert codes == {0: len(objects)}
        share = sum(map(len, objects.values())) / 2

        def is_even():
            return all(abs(status["target_bytes"] / share - 1) < 0.05 for status in cluster.get_nodes().values())

        wait_until(is_even, "each node has its share of the bytes")
        cluster.wait_until_clean()
        assert all(client.get_object(key) == value for key, value in objects.items())
    assert cluster.get_node_status(0)["target_count"] < 32


def test_added_nodes_get_their_share_under_load(start_cluster):
    cluster = start_cluster(nodes=3, groups=120, capacity_bytes=2**30, disk_ratios="1,2,1", auto_split="false")
    faults = [
        {"at_s": 0.5, "action": "add-nodes", "count": 3},
        {"at_s": 3, "action": "none", "target": "host:5"},
    ]
    load = DEFAULT_LOAD | {"duration_s": 14, "preload_objects": 6000, "sizes": [{"bytes": 1000}]}
    report = cluster.run_bench({"load": load, "faults": faults}, "-c", cluster.config_path)
    assert_no_errors(report)
    assert report["faults"][1]["target_nodes"] == 1
    assert 0.9 <= report["growth"]["moved_ratio"] <= 1.1 and report["growth"]["steps"][0]["nodes"] == 6
    assert get_target_counts(cluster) == pytest.approx([40, 40, 40, 80, 80, 80], abs=1)
    cluster.apply_fault("add-nodes", "all", count=2)
    wait_until(lambda: len(cluster.get_nodes()) == 8, "the new nodes register")
