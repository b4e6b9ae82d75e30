"""`declare-lost` prefers a voter that holds every record to a stale node, also while that voter rebuilds."""

import contextlib
import re

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import kill_child
from promises.clients import NativeClient
from promises.faults import apply_faults, apply_monitor_faults, wait_for_awaited_nodes
from promises.history import Outcome

KEYS = [f"key-{index}" for index in range(2000)]
STALE_NODE = 2


def cut_power_and_restart_two_nodes(cluster):
    apply_monitor_faults(cluster, "power-loss")
    cluster.apply_fault("power-loss", "all")
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", 0, 1)
    cluster.wait_for_node(STALE_NODE, up=False)
    wait_for_awaited_nodes(cluster, [STALE_NODE])


@pytest.mark.parametrize("has_earlier_release", [False, True])
def test_declare_lost_keeps_the_records_of_a_rebuilding_voter(start_cluster, has_earlier_release):
    cluster = start_cluster(nodes=3, groups=1, eviction_delay_ms=60_000)
    if has_earlier_release:  # Any time earlier in the cluster's life. It makes the group's lineage nonzero.
        cut_power_and_restart_two_nodes(cluster)
        cluster.run("trust-disks", "--yes")
        apply_faults(cluster, "restart", STALE_NODE)
    cluster.put_object("old", b"old")
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", STALE_NODE)
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        for key in [*KEYS, "padding-0", "padding-1"]:
            assert client.put(key, "acknowledged:100", None).outcome is Outcome.OK

    cut_power_and_restart_two_nodes(cluster)
    for node in (0, 1):  # The rebuild then takes 6 s.
        cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=100)
    command = cluster.start_command("trust-disks", "--yes")
    try:
        match = wait_until(
            lambda: re.search(r"catching up from node (\d)", cluster.run("explain", 0).stdout.decode()), "the rebuild"
        )
    finally:
        kill_child(command)
    source = int(match[1])
    apply_faults(cluster, "kill", source)
    apply_faults(cluster, "wipe", source)  # The only disk that is destroyed.
    apply_faults(cluster, "restart", 1 - source, STALE_NODE)  # For the running node, this only ends the delay.
    cluster.wait_for_node(source, up=False)
    cluster.wait_for_node(STALE_NODE, up=True)

    result = cluster.run("declare-lost", f"node:{source}", "--yes")
    cluster.put_object("probe", b"the group serves")
    lost_keys = set(KEYS) - set(cluster.run("ls").stdout.decode().split())
    assert_promise(not lost_keys, f"{len(lost_keys)} keys are lost after: {(result.stderr + result.stdout).decode()}")
