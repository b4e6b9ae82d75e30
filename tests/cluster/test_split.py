"""`kaskade split`, the automatic policy, and what must continue across a split."""

import json
import os
import subprocess

import pytest

from cluster import restores, test_quarantine
from cluster.bulk_client import BulkClient, make_keys
from cluster.deployment import Deployment
from cluster.harness import DEFAULT_LOAD, TIMEOUT_S, assert_no_errors, wait_until
from cluster.index_servers import assert_contents, delete_keys, put_keys, read_metric, wait_until_current
from cluster.processes import kill_child
from cluster.test_changes import read_changes

MIB = 1 << 20


def get_group_count(cluster):
    return cluster.run_json("status")["group_count"]


def test_split_replaces_one_group_and_keeps_its_objects_through_a_restart(start_cluster):
    cluster = start_cluster(nodes=3, groups=3)
    values = {f"clip{index}": os.urandom(200_000 if index % 8 == 0 else 100) for index in range(32)}
    for key, value in values.items():
        cluster.put_object(key, value)
    groups_before = {key: cluster.run_json("locate", key)["group"] for key in values}
    assert cluster.run_json("split", 1)["splits"] == [{"group": 1, "children": [5, 6]}]
    assert cluster.run("split", 6).stdout == b"group 6 is split into groups 15 and 16\n"
    cluster.stop()
    cluster.start()
    assert get_group_count(cluster) == 5
    moves = {(group, cluster.run_json("locate", key)["group"]) for key, group in groups_before.items()}
    assert moves == {(0, 0), (1, 5), (1, 15), (1, 16), (2, 2)}
    assert {key: cluster.get_object(key) for key in values} == values
    assert cluster.run_json("explain", 15)["state"] != "unavailable"


def test_refused_split_changes_nothing(start_cluster):
    cluster = start_cluster(nodes=3, groups=3)
    cluster.run("split", 1)
    cluster.apply_fault("kill", "node:2")
    cluster.wait_for_node(2, up=False)
    for arguments, cause in [
        (("split",), b"give a GROUP or --all"),
        (("split", 0, 1), b"group 1 has been split into groups 5 and 6"),
        (("explain", 1), b"group 1 has been split into groups 5 and 6"),
        (("split", 3), b"group 3 is not one of the 4 groups"),
        (("split", 2**32), b"is not one of the 4 groups"),
        (("split", 0, "--timeout-s", 2), b"group 0 is not split until it is clean"),
    ]:
        result = cluster.run(*arguments, check=False)
        assert result.returncode != 0 and cause in result.stderr, result.stderr
    assert get_group_count(cluster) == 4


@pytest.mark.cores(2)
def test_verified_load_continues_while_a_node_misses_two_splits(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, groups=4)
    with cluster.run_verified_load():
        cluster.run("split", "--all", "--force")
        cluster.apply_fault("kill", "node:1")
        for _ in range(2):
            cluster.run("split", "--all", "--force")
        cluster.apply_fault("restart", "node:1")
        cluster.wait_until_clean()
    assert get_group_count(cluster) == 32


@pytest.mark.parametrize("overrides_quorum", [False, True])
def test_split_survives_a_restore_of_etcd_and_the_backups_from_before_it(overrides_quorum):
    with Deployment() as deployment:
        restores.start_with_objects(deployment)
        backups = restores.save_etcd_and_backups(deployment)
        deployment.run("split", "--all", "--timeout-s", TIMEOUT_S)
        restores.put_objects(deployment, b"new")
        deployment.wait_until_clean()
        restores.lose_etcd(deployment, backups)
        if overrides_quorum:
            deployment.start_node(0)
            restores.override_quorum(deployment, 1, 2)
        restores.start_nodes(deployment, (1, 2) if overrides_quorum else range(3))
        deployment.wait_until_clean()
        assert get_group_count(deployment) == 6 and set(restores.read_values(deployment)) == {b"new"}


def test_quarantined_writes_are_restored_after_splits(start_cluster):
    cluster = start_cluster(nodes=3, groups=2)
    test_quarantine.create_fork(cluster)
    cluster.run("split", "--all", "--force")
    cluster.apply_fault("restart", f"node:{test_quarantine.HOLDER}")
    cluster.wait_for_node(test_quarantine.HOLDER, up=True)
    cluster.run("add", f"node:{test_quarantine.HOLDER}")
    test_quarantine.wait_for_versions(cluster, [*test_quarantine.VALUES, "conflict", "deleted"])
    cluster.run("split", "--all", "--timeout-s", TIMEOUT_S)
    for key, value in test_quarantine.VALUES.items():
        cluster.run("quarantine", "restore", key)
        assert cluster.get_object(key) == value


def test_running_upload_and_download_continue(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    data, first_size = os.urandom(96 * MIB), 64 * MIB
    upload = cluster.start_command("put", "video", "-", stdin=subprocess.PIPE)
    try:
        # The client's window is smaller, so the nodes have staged chunks once the pipe has taken these bytes.
        upload.stdin.write(data[:first_size])
        upload.stdin.flush()
        cluster.run("split", "--all")
        cluster.run("split", "--all")
        upload.communicate(data[first_size:], TIMEOUT_S)
        assert upload.returncode == 0
    finally:
        kill_child(upload)
    download = cluster.start_command("get", "video", "-", stdout=subprocess.PIPE)
    try:
        first_bytes = download.stdout.read(MIB)
        cluster.run("split", "--all")
        assert first_bytes + download.stdout.read() == data
        assert download.wait(TIMEOUT_S) == 0
    finally:
        kill_child(download)


@pytest.mark.parametrize("index_servers", [0, 4])
def test_listing_of_an_idle_client_returns_each_key_once(start_cluster, index_servers):
    cluster = start_cluster(nodes=3, groups=3, index_servers=index_servers)
    keys = sorted(make_keys(600, 20))
    put_keys(cluster, keys)
    listed = []
    with BulkClient(cluster) as client:
        for _ in range(3):
            listed += client.list_page(b"", listed[-1] if listed else b"", 200)[0]
            cluster.run("split", "--all")
    assert listed == keys


def test_index_servers_copy_nothing_again_also_if_they_miss_a_split(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, index_servers=2)
    keys = make_keys(900, 20)
    put_keys(cluster, keys[:600])
    wait_until_current(cluster)
    cluster.run("split", "--all")
    delete_keys(cluster, keys[:100])
    assert_contents(cluster, keys[100:600])
    cluster.apply_fault("stop", "index:0")
    for _ in range(2):
        cluster.run("split", "--all")
    delete_keys(cluster, keys[100:200])
    put_keys(cluster, keys[600:])
    assert_contents(cluster, keys[200:])
    cluster.apply_fault("restart", "index:0")
    wait_until_current(cluster)
    for server in range(2):
        assert read_metric(cluster, server, "groups") == 32 and read_metric(cluster, server, "resets_total") == 0
    assert read_metric(cluster, 0, "records_total") < 600
    cluster.apply_fault("kill", "index:1")
    assert_contents(cluster, keys[200:])


def test_saved_and_running_change_streams_return_each_change_once(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=2)
    cursor = ("--cursor", tmp_path / "cursor")
    assert read_changes(cluster, *cursor) == []
    follower = cluster.start_command("changes", "--follow", "--json", stdout=subprocess.PIPE)
    try:
        for step in range(3):
            keys = [f"{step}/{index:02}" for index in range(40)]
            put_keys(cluster, [key.encode() for key in keys[:20]])
            cluster.run("split", "--all")
            put_keys(cluster, [key.encode() for key in keys[20:]])
            assert sorted(json.loads(follower.stdout.readline())["key"] for _ in keys) == keys
            assert read_changes(cluster, *cursor) == [("put", key) for key in keys]
    finally:
        kill_child(follower)


@pytest.mark.cores(2)
def test_an_added_node_splits_groups_with_auto_split(start_cluster):
    cluster = start_cluster(nodes=3, groups=66, auto_split="true")
    cluster.wait_until_clean()
    assert get_group_count(cluster) == 66
    with cluster.run_verified_load():
        cluster.start(nodes=4)
        wait_until(lambda: cluster.run("add", "node:3", check=False).returncode == 0, "the new node takes groups")
        cluster.wait_until_clean()
    assert get_group_count(cluster) == 4 * 33


@pytest.mark.cores(2)
def test_workload_reports_the_stalls_of_splits_and_of_a_later_failure(unstarted_cluster):
    faults = [
        {"at_s": 1, "action": "split", "count": 2},
        {"at_s": 3, "action": "split", "target": "all"},
        {"at_s": 5, "action": "kill", "target": "node:1"},
    ]
    cluster = {"nodes": 3, "groups": 4, "sync_delay_ms": 8, "network_delay_ms": 1}
    load = {"duration_s": 7, **DEFAULT_LOAD}
    report = unstarted_cluster.run_bench(
        {"cluster": cluster, "load": load, "probes": {"interval_ms": 20, "lead_s": 0.2}, "faults": faults}
    )
    assert_no_errors(report)
    assert [fault["affected_groups"] for fault in report["faults"][:2]] == [2, report["faults"][1]["peered_groups"]]
    assert report["faults"][2]["affected_groups"] > 4
    for fault in report["faults"]:
        assert fault["probed_groups"] == fault["affected_groups"] and fault["write_stall_ms"]["p50"] >= 12
