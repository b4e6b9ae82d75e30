"""After `trust-disks`, the second voter keeps an acknowledged payload that is still in its log tail."""

import contextlib

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.clients import NativeClient, create_payload
from promises.faults import apply_faults, apply_monitor_faults, wait_for_awaited_nodes
from promises.history import Outcome

BACKLOG_KEY_COUNT = 2000


@pytest.mark.parametrize("restarts_holder", [False, True])
def test_holder_keeps_its_tail_payload_through_a_rebuild(start_cluster, restarts_holder):
    cluster = start_cluster(nodes=3, groups=1, eviction_delay_ms=60_000)
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    primary, holder, source = sorted(row["voters"], key=lambda node: node != row["primary"])
    cluster.run("throttle", "500KB")  # `source` then needs over a minute for the payloads before that of "key".
    apply_faults(cluster, "kill", source)
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        for index in range(BACKLOG_KEY_COUNT):
            assert client.put(f"backlog-{index}", "backlog:20000", None).outcome is Outcome.OK
        assert client.put("key", "acknowledged:4096", None).outcome is Outcome.OK
    apply_faults(cluster, "power-loss", holder)  # Before the next append tells it of the commit.
    apply_faults(cluster, "restart", source)
    cluster.put_object("later", b"makes the log of source the highest")

    apply_monitor_faults(cluster, "power-loss")
    cluster.apply_fault("power-loss", "all")
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", holder, source)
    cluster.wait_for_node(primary, up=False)
    wait_for_awaited_nodes(cluster, [primary])
    cluster.apply_fault("slow-network", f"node:{holder}", network_delay_ms=100)  # The rebuild then takes 3 s.
    command = cluster.start_command("trust-disks", "--yes")
    wait_until(lambda: f"catching up from node {source}" in cluster.run("explain", 0).stdout.decode(), "the rebuild")
    if restarts_holder:
        apply_faults(cluster, "stop", holder)
    apply_faults(cluster, "restart", holder)  # Also ends the network delay.
    assert command.wait(60) == 0
    cluster.put_object("probe", b"the group serves")
    cluster.run("throttle", 0)

    cluster.replace_disk(primary)  # One of the two disks that held "key" is destroyed.
    assert cluster.get_object(f"backlog-{BACKLOG_KEY_COUNT - 1}") == create_payload("backlog:20000")
    result = cluster.run("get", "key", "-", "--timeout-s", 10, check=False)
    explanation = cluster.run("explain", 0).stdout.decode()
    assert_promise(result.stdout == create_payload("acknowledged:4096"), f"{result.stderr.decode()}\n{explanation}")
