"""A disk loses synced writes that no monitor has seen, and the other holder of those writes is marked down."""

import contextlib
import signal
import time

import pytest

from cluster.harness import wait_until
from promises.clients import NativeClient, create_payload
from promises.faults import (
    apply_faults,
    apply_monitor_faults,
    assert_no_new_members,
    override_witness_quorum,
    send_signal,
    wait_for_awaited_nodes,
)
from promises.history import Outcome


@pytest.mark.parametrize("has_monitors", [True, False])
@pytest.mark.parametrize("action", ["kill", "power-loss"])
def test_rollback_waits_for_the_other_holder(record_load, generator, has_monitors, action):
    with record_load(nodes=3) as (cluster, recorder):
        stale_node, damaged_node, intact_node = generator.sample(range(3), 3)
        apply_faults(cluster, "kill", stale_node)
        cluster.wait_for_node(stale_node, up=False)
        recorder.read_all_keys()  # Every group has a live primary.
        if not has_monitors:
            apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "snapshot", damaged_node)
        recorder.wait_for_writes(5 if has_monitors else 100)
        send_signal(cluster, signal.SIGSTOP, damaged_node, intact_node)
        apply_faults(cluster, action, damaged_node, intact_node)
        with recorder.expect_outage():
            apply_faults(cluster, "rollback", damaged_node)
            apply_monitor_faults(cluster, "restart")
            apply_faults(cluster, "restart", damaged_node, stale_node)
            override_witness_quorum(cluster)
            cluster.wait_for_node(intact_node, up=False)
            cluster.wait_for_node(stale_node, up=True)
            cluster.wait_for_node(damaged_node, up=True)
            time.sleep(1.5)
        generation = cluster.get_node_status(damaged_node)["generation"]
        assert has_monitors or generation == 1, "the monitors detected the rollback"
        apply_faults(cluster, "restart", intact_node)


@pytest.mark.parametrize("action", ["kill", "power-loss"])
def test_rollback_to_before_the_third_voter_failed(record_load, generator, action):
    """Neither the snapshot nor any monitor shows that the group ran on two voters."""
    with record_load(nodes=3) as (cluster, recorder):
        stale_node, damaged_node, intact_node = generator.sample(range(3), 3)
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "snapshot", damaged_node)
        apply_faults(cluster, "kill", stale_node)
        recorder.wait_for_writes(5)
        send_signal(cluster, signal.SIGSTOP, damaged_node, intact_node)
        apply_faults(cluster, action, damaged_node, intact_node)
        with recorder.expect_outage():
            apply_faults(cluster, "rollback", damaged_node)
            apply_monitor_faults(cluster, "restart")
            apply_faults(cluster, "restart", damaged_node, stale_node)
            wait_for_awaited_nodes(cluster, [intact_node])
        assert_no_new_members(cluster)
        apply_faults(cluster, "restart", intact_node)


@pytest.mark.parametrize("action", ["kill", "stop"])
def test_voters_with_a_proof_serve_without_the_third(record_load, generator, action):
    """A crashed process has its proof in memory. A graceful stop leaves one on the disk, also without monitors."""
    with record_load(nodes=3) as (cluster, recorder):
        absent_node, *returning_nodes = generator.sample(range(3), 3)
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, action, *returning_nodes)
        apply_faults(cluster, "power-loss", absent_node)
        if action == "stop":
            assert not [node for node in returning_nodes if (cluster.directory / f"node-{node}/proof").exists()]
        apply_monitor_faults(cluster, "restart")
        apply_faults(cluster, "restart", *returning_nodes)
        recorder.wait_for_writes()
        recorder.read_all_keys()
        apply_faults(cluster, "restart", absent_node)


def test_power_cut_waits_for_the_absent_voter(record_load, generator):
    with record_load(nodes=3) as (cluster, recorder):
        absent_node, *returning_nodes = generator.sample(range(3), 3)
        apply_monitor_faults(cluster, "power-loss")
        cluster.apply_fault("power-loss", "all")
        with recorder.expect_outage():
            apply_monitor_faults(cluster, "restart")
            apply_faults(cluster, "restart", *returning_nodes)
            override_witness_quorum(cluster)
            cluster.wait_for_node(absent_node, up=False)
            time.sleep(1.5)
        assert f"waiting for node {absent_node}, since another voter" in cluster.run("explain", "0").stdout.decode()
        apply_faults(cluster, "restart", absent_node)


@pytest.mark.parametrize("voter_count", [2, 3])
def test_release_with_intact_disks_loses_nothing(record_load, generator, voter_count):
    with record_load(nodes=3, eviction_delay_ms=500 if voter_count == 2 else 30_000) as (cluster, recorder):
        absent_node, stale_node, current_node = generator.sample(range(3), 3)
        apply_faults(cluster, "power-loss", stale_node)
        for group in range(12):
            wait_until(lambda: len(cluster.run_json("explain", group)["voters"]) == voter_count, "the voters change")
        recorder.wait_for_writes()
        cluster.apply_fault("power-loss", "all")
        with recorder.expect_outage():
            apply_monitor_faults(cluster, "restart")
            apply_faults(cluster, "restart", stale_node, current_node)
            wait_for_awaited_nodes(cluster, [absent_node])
            assert f"the nodes {absent_node}" in cluster.run("status").stdout.decode()
            assert b"ASSUMES" in cluster.run("trust-disks", "--dry-run").stdout
            assert b"not confirmed" in cluster.run("trust-disks", stdin=b"yes\n", check=False).stderr
        assert b"ASSUMES" in cluster.run("trust-disks", stdin=b"trust disks\n").stderr
        recorder.read_all_keys()
        recorder.wait_for_writes()
        assert any("trust-disks in epoch" in cluster.read_log(f"monitor-{index}") for index in range(3))
        apply_faults(cluster, "restart", absent_node)
        cluster.wait_until_clean()
        assert_no_new_members(cluster)
        assert cluster.run_json("trust-disks")["groups"] == []


@pytest.mark.parametrize("action", ["kill", "stop"])
def test_release_with_one_voter_that_has_a_proof(start_cluster, action):
    cluster = start_cluster(nodes=3, groups=12)
    trusted_node, untrusted_node, absent_node = range(3)
    keys = [f"key-{index}" for index in range(20)]
    for key in keys:
        cluster.put_object(key, b"value")
    cluster.wait_until_clean()
    apply_faults(cluster, action, trusted_node)
    apply_faults(cluster, "power-loss", untrusted_node, absent_node)
    apply_faults(cluster, "restart", trusted_node, untrusted_node)
    for node in range(3):
        cluster.wait_for_node(node, up=node != absent_node)
    wait_until(lambda: cluster.run("trust-disks", "--yes", check=False).returncode == 0, "trust-disks succeeds")
    assert {cluster.get_object(key) for key in keys} == {b"value"}


def test_node_that_returns_after_a_wrong_release_does_not_diverge(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    absent_node, damaged_node, stale_node = cluster.run_json("explain", 0)["targets"]
    keys = [f"key-{index}" for index in range(10)]
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        assert {client.put(key, "old:100", None).outcome for key in keys} == {Outcome.OK}
        cluster.wait_until_clean()
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "kill", stale_node)
        apply_faults(cluster, "snapshot", damaged_node)
        assert {client.put(key, "lost:100", None).outcome for key in [*keys, "added"]} == {Outcome.OK}
    cluster.apply_fault("power-loss", "all")
    apply_faults(cluster, "rollback", damaged_node)
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", damaged_node, stale_node)
    wait_for_awaited_nodes(cluster, [absent_node])
    assert cluster.run_json("trust-disks", "--yes")["groups"] == [0]
    # These entries take log indexes that the absent node has committed.
    for key in keys[:5]:
        cluster.put_object(key, b"new")
    expected = {key: b"new" if key in keys[:5] else create_payload("old:100") for key in keys}
    apply_faults(cluster, "restart", absent_node)
    for node in (damaged_node, stale_node, absent_node):
        cluster.wait_until_clean()
        apply_faults(cluster, "kill", node)
        assert {key: cluster.get_object(key) for key in cluster.run("ls").stdout.decode().split()} == expected
        apply_faults(cluster, "restart", node)
    assert_no_new_members(cluster)
