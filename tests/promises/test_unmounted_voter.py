"""After a power cut, a voter starts on an empty directory while another voter cannot prove its disk intact."""

import contextlib

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import UNAVAILABLE
from promises.clients import NativeClient, create_payload
from promises.faults import apply_faults, apply_monitor_faults, wait_for_awaited_nodes
from promises.history import Outcome

NEW_VALUE = "new:100"


def cut_power_after_put(cluster, rolls_back):
    """Leaves the put on two voters, and starts one of them without its disk. Returns that node."""
    cluster.put_object("key", b"old")
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    holder, stale_node = [node for node in row["voters"] if node != row["primary"]]
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        apply_monitor_faults(cluster, "kill")  # They must not see a sequence that the snapshot lacks.
        apply_faults(cluster, "isolate", stale_node)
        apply_faults(cluster, "snapshot", row["primary"])
        assert client.put("key", NEW_VALUE, None).outcome is Outcome.OK
    cluster.apply_fault("power-loss", "all")
    apply_faults(cluster, "kill", *row["voters"])
    if rolls_back:
        apply_faults(cluster, "rollback", row["primary"])
    (cluster.directory / f"node-{holder}/data").rename(cluster.directory / "unmounted")
    cluster.apply_fault("restart", "all")
    wait_until(lambda: cluster.run_json("status")["up_node_count"] == 6, "all nodes are up")
    return holder


def mount_disk(cluster, holder):
    apply_faults(cluster, "stop", holder)
    (cluster.directory / f"node-{holder}/data").rename(cluster.directory / "temporary-store")
    (cluster.directory / "unmounted").rename(cluster.directory / f"node-{holder}/data")
    apply_faults(cluster, "restart", holder)


def test_group_waits_for_the_unmounted_disk(start_cluster):
    cluster = start_cluster(groups=1, index_servers=0)
    holder = cut_power_after_put(cluster, rolls_back=True)
    assert cluster.run("get", "key", "-", "--timeout-s", 2, check=False).returncode == UNAVAILABLE
    wait_for_awaited_nodes(cluster, [holder])
    assert f"previous disk of node {holder}" in cluster.run("explain", 0).stdout.decode()
    mount_disk(cluster, holder)
    assert cluster.get_object("key") == create_payload(NEW_VALUE)
    cluster.wait_until_clean()


@pytest.mark.parametrize("command", ["declare-lost", "declare-lost NODE", "trust-disks"])
def test_operator_ends_the_wait_for_a_destroyed_disk(start_cluster, command):
    cluster = start_cluster(groups=1, index_servers=0)
    holder = cut_power_after_put(cluster, rolls_back=False)
    wait_for_awaited_nodes(cluster, [holder])
    if "NODE" in command:
        apply_faults(cluster, "kill", holder)
        cluster.wait_for_node(holder, up=False)
    cluster.run(*command.replace("NODE", f"node:{holder}").split(), "--yes")
    assert cluster.get_object("key") == create_payload(NEW_VALUE)
    apply_faults(cluster, "restart", holder)
    cluster.wait_until_clean()
    assert cluster.run_json("status")["quarantined_count"] == 0


def test_replacement_disk_ends_the_wait(start_cluster):
    cluster = start_cluster(groups=1, index_servers=0)
    holder = cut_power_after_put(cluster, rolls_back=False)
    wait_for_awaited_nodes(cluster, [holder])
    cluster.replace_disk(holder)
    assert cluster.get_object("key") == create_payload(NEW_VALUE)
    cluster.wait_until_clean()


@pytest.mark.parametrize("command", ["trust-disks", "declare-lost", "declare-lost NODE", "replacement"])
def test_put_of_a_disk_that_returns_after_the_command_is_quarantined(start_cluster, command):
    cluster = start_cluster(groups=1, index_servers=0)
    holder = cut_power_after_put(cluster, rolls_back=True)
    wait_for_awaited_nodes(cluster, [holder])
    if "NODE" in command:
        apply_faults(cluster, "kill", holder)
        cluster.wait_for_node(holder, up=False)
    if command == "replacement":
        cluster.replace_disk(holder)
    else:
        plan = cluster.run(*command.replace("NODE", f"node:{holder}").split(), "--yes").stderr
        assert_promise(b"1 groups wait for" in plan, plan)
    apply_faults(cluster, "restart", holder)
    cluster.wait_until_clean()
    mount_disk(cluster, holder)

    def list_quarantine(*options):
        return cluster.run("quarantine", "list", *options).stdout

    wait_until(lambda: b"key " in list_quarantine() + list_quarantine("--truncated"), "the put is kept")
    assert_promise(b"key " in list_quarantine(), list_quarantine("--truncated"))
    cluster.run("quarantine", "restore", "key")
    assert cluster.get_object("key") == create_payload(NEW_VALUE)


@pytest.mark.long
def test_former_replacement_does_not_end_the_wait_for_a_later_store(start_cluster):
    cluster = start_cluster(groups=1, index_servers=0)
    for node in range(6):
        cluster.replace_disk(node)
        cluster.wait_until_clean()
        apply_faults(cluster, "stop", node)
        (cluster.directory / f"node-{node}/data").rename(cluster.directory / f"replacement-{node}")
        apply_faults(cluster, "restart", node)
        wait_until(lambda: cluster.get_node_status(node)["generation"] == 3, "the node runs on its third store")
        cluster.wait_until_clean()
    holder = cut_power_after_put(cluster, rolls_back=True)
    apply_faults(cluster, "stop", holder)
    (cluster.directory / f"node-{holder}/data").rename(cluster.directory / "empty-store")
    (cluster.directory / f"replacement-{holder}").rename(cluster.directory / f"node-{holder}/data")
    apply_faults(cluster, "restart", holder)
    assert cluster.run("get", "key", "-", "--timeout-s", 5, check=False).returncode == UNAVAILABLE
    mount_disk(cluster, holder)
    assert cluster.get_object("key") == create_payload(NEW_VALUE)
