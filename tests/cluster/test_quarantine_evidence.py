"""P26, P28, rule Q: a stopped node, a read error or a missing comparison is no proof that a version may go."""

import os
import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.harness import wait_until
from cluster.status_codes import CONDITION_FAILED, OK
from cluster.test_quarantine import HOLDER, VALUES, create_fork, list_versions, wait_for_reported_count
from cluster.test_quarantine import wait_for_versions
from promises.faults import apply_faults, apply_monitor_faults, override_witness_quorum
from promises.test_relayed_read_error import preload_failing_read
from promises.test_salvaged_duplicate_indexes import move_primary

FORKED_KEYS = [*VALUES, "conflict", "deleted"]


def start_cluster_with_former_holder(start_cluster):
    """HOLDER is down, no row names it, and only it has FORKED_KEYS."""
    cluster = start_cluster(nodes=4, racks=4, groups=2)
    cluster.run("drain", "node:3")
    cluster.wait_until_clean()
    create_fork(cluster)
    cluster.run("replace", f"node:{HOLDER}", "node:3")
    cluster.wait_until_clean()
    return cluster


def restart_groups_without_holder(cluster):
    """Requires: node 0 is down. The groups restart from it, and HOLDER stays down."""
    apply_faults(cluster, "stop", HOLDER)
    apply_faults(cluster, "kill", 1)
    apply_faults(cluster, "wipe", 1)
    apply_faults(cluster, "restart", 0, 1)
    override_witness_quorum(cluster)
    cluster.wait_for_node(HOLDER, up=False)
    cluster.wait_for_node(1, up=True)
    cluster.run("declare-lost", f"node:{HOLDER}", "--yes")


def test_former_member_quarantines_its_writes_while_a_target_is_down(start_cluster):
    cluster = start_cluster_with_former_holder(start_cluster)
    cluster.run("maintenance", "on")
    apply_faults(cluster, "stop", 3)
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_for_node(HOLDER, up=True)
    result = cluster.run("safe-to-destroy", f"node:{HOLDER}", check=False)
    assert result.returncode == CONDITION_FAILED and b"quarantined versions" in result.stderr, result
    wait_for_versions(cluster, FORKED_KEYS)

    cluster.run("quarantine", "discard", "--all", "--yes")
    wait_for_reported_count(cluster, 0)
    apply_faults(cluster, "restart", 3)
    cluster.wait_until_clean()
    cluster.run("safe-to-destroy", f"node:{HOLDER}")
    assert not list_versions(cluster)


@pytest.mark.parametrize("action", ["stop", "kill"])
def test_quarantine_of_a_stopped_node_outlives_the_monitors(start_cluster, action):
    cluster = start_cluster_with_former_holder(start_cluster)
    apply_faults(cluster, "restart", HOLDER)
    wait_for_reported_count(cluster, len(FORKED_KEYS))
    apply_faults(cluster, action, HOLDER)
    cluster.wait_for_node(HOLDER, up=False)
    apply_monitor_faults(cluster, "kill")
    apply_monitor_faults(cluster, "restart")
    cluster.wait_until_clean()
    assert cluster.run_json("status")["quarantined_count"] == len(FORKED_KEYS)
    for command in ("safe-to-destroy", "remove"):
        assert cluster.run(command, f"node:{HOLDER}", check=False).returncode == CONDITION_FAILED
    cluster.run("declare-lost", f"node:{HOLDER}", "--yes")
    cluster.run("remove", f"node:{HOLDER}")


@pytest.mark.parametrize("is_discarded", [False, True])
def test_unreadable_payload_stays_in_its_group(start_cluster, monkeypatch, tmp_path, is_discarded):
    value = os.urandom(50_001)
    trigger_path = preload_failing_read(monkeypatch, tmp_path, f"node-{HOLDER}/data/segments", read_size=len(value))
    cluster = start_cluster(nodes=3, groups=1)
    apply_faults(cluster, "kill", 0)
    cluster.put_object("key", value)
    for _ in range(3):  # HOLDER applies the put, so its start does not read it.
        cluster.put_object("later", b"value")
    restart_groups_without_holder(cluster)
    trigger_path.touch()
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_for_node(HOLDER, up=True)
    cluster.run("add", f"node:{HOLDER}")
    wait_for_versions(cluster, ["later"])
    time.sleep(1.5)  # Several attempts fail.
    assert not list_versions(cluster)["key"]["has_payload"]
    if is_discarded:
        cluster.run("quarantine", "discard", "key", "--yes")
        cluster.wait_until_clean()
        assert list_versions(cluster).keys() == {"later"}
        return
    trigger_path.unlink()
    wait_for_versions(cluster, ["key", "later"])
    cluster.run("quarantine", "restore", "--all")
    assert cluster.get_object("key") == value
    cluster.wait_until_clean()


def test_forked_group_local_keys_return_to_their_groups(start_cluster):
    keys = {f"value-{byte}": b"\xff\xffkaskade-local/counter" + bytes([byte]) * 8 for byte in (0x11, 0xEE)}
    cluster = start_cluster(nodes=3, groups=2)
    apply_faults(cluster, "kill", 0)
    for value, key in keys.items():
        cluster.run("put", os.fsdecode(key), "-", "--metadata", f"value={value}")
    restart_groups_without_holder(cluster)
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_for_node(HOLDER, up=True)
    cluster.run("add", f"node:{HOLDER}")
    wait_for_reported_count(cluster, len(keys))
    cluster.run("quarantine", "restore", "--all")
    for value, key in keys.items():
        assert cluster.run_json("head", os.fsdecode(key))["metadata"] == {"value": value}


@pytest.mark.parametrize("overrides", [False, True])
def test_entry_from_before_an_override_is_reported(start_cluster, overrides):
    """Its holder cannot tell it from a write that the other voters acknowledged before they were restored."""
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER)
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    with BulkClient(cluster, timeout_s=1) as client:
        assert client.put_object(b"key", b"old") == OK
        apply_monitor_faults(cluster, "kill" if overrides else "pause")
        apply_faults(cluster, "kill", 0, 1)
        assert client.put_object(b"key", b"new") != OK
    apply_faults(cluster, "kill", HOLDER)
    for node in (0, 1) if overrides else ():  # With these proofs, the witnesses would need no override.
        (cluster.directory / f"node-{node}/proof.witness").unlink()
    apply_monitor_faults(cluster, "restart" if overrides else "resume")
    apply_faults(cluster, "restart", 0, 1)
    if overrides:
        override_witness_quorum(cluster)
    cluster.put_object("other", b"value")
    apply_faults(cluster, "restart", HOLDER)
    versions = wait_until(lambda: list_versions(cluster, "--truncated"), "the entry is quarantined")
    assert versions["key"]["cause"] == ("forked" if overrides else "truncated")
    cluster.run("quarantine", "restore", "--all")
    assert cluster.get_object("key") == (b"new" if overrides else b"old")
