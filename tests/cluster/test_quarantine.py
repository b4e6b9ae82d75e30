"""Rule Q: a write that loses a fork is quarantined, and `kaskade quarantine` lists, restores and discards it."""

import json
import os
import shutil

import pytest

from cluster.harness import wait_until
from cluster.status_codes import CONDITION_FAILED
from promises.faults import apply_faults, apply_monitor_faults, override_witness_quorum

HOLDER = 2
VALUES = {"created": b"new", "empty": b"", "replaced": b"second", "large": os.urandom(3_500_000)}


def list_versions(cluster, *options):
    return {version["key"]: version for version in cluster.run_json("quarantine", "list", *options)["versions"]}


def wait_for_versions(cluster, keys):
    def is_quarantined():
        return {key for key, version in list_versions(cluster).items() if version["has_payload"]} == set(keys)

    wait_until(is_quarantined, f"the keys {sorted(keys)} are quarantined")


def wait_for_reported_count(cluster, count):
    wait_until(lambda: cluster.run_json("status")["quarantined_count"] == count, f"status reports {count} versions")


def create_fork(cluster):
    """Only HOLDER keeps VALUES and a delete. The groups restart without them, and HOLDER is still down."""
    for key in ("replaced", "deleted", "shared", "conflict"):
        cluster.put_object(key, b"first")
    cluster.wait_until_clean()
    cluster.apply_fault("kill", "node:0")
    for key, value in {**VALUES, "conflict": b"lost"}.items():
        cluster.run("put", key, "-", "--metadata", "origin=fork", stdin=value)
    cluster.run("rm", "deleted")
    apply_faults(cluster, "kill", 1, HOLDER)
    cluster.apply_fault("wipe", "node:1")
    apply_faults(cluster, "restart", 0, 1)
    override_witness_quorum(cluster)
    cluster.wait_for_node(HOLDER, up=False)
    cluster.wait_for_node(1, up=True)
    cluster.run("declare-lost", f"node:{HOLDER}", "--yes")
    assert cluster.get_object("replaced") == b"first"
    cluster.put_object("conflict", b"later")
    cluster.put_object("shared", b"later")


def start_forked_cluster(start_cluster):
    cluster = start_cluster(nodes=3, groups=2)
    create_fork(cluster)
    cluster.apply_fault("restart", f"node:{HOLDER}")
    cluster.wait_for_node(HOLDER, up=True)
    cluster.run("add", f"node:{HOLDER}")
    wait_for_versions(cluster, [*VALUES, "conflict", "deleted"])
    return cluster


@pytest.fixture
def forked_cluster(start_cluster):
    return start_forked_cluster(start_cluster)


def test_restore_returns_the_forked_writes_and_keeps_later_ones(forked_cluster):
    cluster = forked_cluster
    cluster.wait_until_clean()
    wait_for_reported_count(cluster, 6)
    assert b"kaskade quarantine list" in cluster.run("status").stdout
    versions = list_versions(cluster)
    assert {(version["cause"], *version["nodes"]) for version in versions.values()} == {("forked", HOLDER)}
    assert versions["deleted"]["kind"] == "delete"
    assert list_versions(cluster, "--prefix", "c").keys() == {"conflict", "created"}

    cluster.run("quarantine", "restore", "--all", "--dry-run", check=False)
    assert cluster.get_object("replaced") == b"first"
    result = cluster.run("quarantine", "restore", "--all", "--json", check=False)
    outcomes = {version["key"]: version["outcome"] for version in json.loads(result.stdout)["versions"]}
    assert result.returncode == CONDITION_FAILED
    assert outcomes == {**dict.fromkeys([*VALUES, "deleted"], "restored"), "conflict": "conflict"}
    assert {key: cluster.get_object(key) for key in VALUES} == VALUES
    assert cluster.run_json("head", "large")["metadata"] == {"origin": "fork"}
    assert cluster.run("head", "deleted", check=False).returncode == 1
    assert cluster.get_object("conflict") == b"later"

    cluster.run("quarantine", "restore", "conflict", "--as", "copy")
    assert cluster.get_object("copy") == b"lost"
    cluster.run("quarantine", "restore", "conflict", "--overwrite")
    assert cluster.get_object("conflict") == b"lost"
    wait_for_reported_count(cluster, 0)
    assert b"quarantine" not in cluster.run("status").stdout


def test_versions_outlive_a_power_loss_and_the_index_until_they_are_discarded(forked_cluster):
    cluster = forked_cluster
    cluster.wait_until_clean()
    cluster.apply_fault("power-loss", f"node:{HOLDER}")
    shutil.rmtree(cluster.directory / f"node-{HOLDER}/data/index", ignore_errors=True)
    cluster.apply_fault("restart", f"node:{HOLDER}")
    wait_for_versions(cluster, [*VALUES, "conflict", "deleted"])
    wait_for_reported_count(cluster, 6)

    for arguments in (["discard"], ["discard", "--all"], ["discard", "absent", "--yes"], ["restore"]):
        assert cluster.run("quarantine", *arguments, check=False).returncode != 0
    cluster.run("quarantine", "restore", "large")
    assert cluster.get_object("large") == VALUES["large"]
    cluster.run("quarantine", "discard", "--all", "--yes")
    apply_faults(cluster, "power-loss", HOLDER)
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_until_clean()
    assert cluster.run_json("quarantine", "list") == {"versions": [], "silent_nodes": []}


def test_a_full_node_erases_no_forked_write_until_it_can_quarantine_it(start_cluster):
    cluster = start_cluster(nodes=3, groups=2)
    create_fork(cluster)
    apply_monitor_faults(cluster, "pause")  # The node registers only once its disk is full.
    for action in ("restart", "fill-disk"):
        cluster.apply_fault(action, f"node:{HOLDER}")
    apply_monitor_faults(cluster, "resume")
    cluster.wait_for_node(HOLDER, up=True)
    cluster.run("add", f"node:{HOLDER}")
    assert cluster.run("wait-clean", "--timeout-s", 3, check=False).returncode != 0
    cluster.apply_fault("heal", f"node:{HOLDER}")
    wait_for_versions(cluster, [*VALUES, "conflict", "deleted"])
    cluster.wait_until_clean()


def test_a_former_member_quarantines_its_forked_writes_before_it_deletes_its_copy(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, groups=2)
    cluster.run("drain", "node:3")
    cluster.wait_until_clean()
    create_fork(cluster)
    cluster.run("replace", f"node:{HOLDER}", "node:3")
    cluster.wait_until_clean()
    cluster.apply_fault("restart", f"node:{HOLDER}")
    wait_for_versions(cluster, [*VALUES, "conflict", "deleted"])
    cluster.run("quarantine", "restore", "large")
    assert cluster.get_object("large") == VALUES["large"]
