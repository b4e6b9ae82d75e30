"""P53: `declare-lost` restarts a group from a node of the last release, whose log may not be durable."""

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from promises.faults import apply_faults, apply_monitor_faults
from promises.markers import requires_rounds

pytestmark = requires_release


def delay_syncs(cluster, node):
    cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=20_000)


def upgrade_node(cluster, node):
    for action in ("stop", "restart"):
        apply_faults(cluster, action, node)
    cluster.wait_until_clean()


def destroy_two_voters(start_cluster, select_release, prepare_source):
    """Returns the cluster, the survivor with the best log, the other one, and the arguments of the command."""
    cluster = start_cluster(nodes=4, racks=4, groups=1)
    cluster.put_object("clip", b"old")
    cluster.wait_until_clean()
    select_release("new")
    apply_monitor_faults(cluster, "kill")
    apply_monitor_faults(cluster, "restart")
    cluster.wait_until_clean()
    location = cluster.run_json("locate", "clip")
    primary = location["primary"]
    source, former_voter = sorted(set(location["voters"]) - {primary})  # The lower ID wins between equal logs.
    (new_voter,) = set(range(4)) - set(location["voters"])
    prepare_source(cluster, source)
    cluster.put_object("earlier", b"")  # Its sync delays that of the next put.
    cluster.put_object("clip", b"new")
    cluster.run("drain", f"node:{former_voter}")
    wait_until(lambda: new_voter in cluster.run_json("locate", "clip")["voters"], "the voter change")
    apply_faults(cluster, "kill", primary, new_voter)
    for node in range(4):
        cluster.wait_for_node(node, up=node in (source, former_voter))
    return cluster, source, former_voter, ("declare-lost", f"node:{primary}", f"node:{new_voter}", "--yes")


def restart_killed_node(cluster, node, fault="kill"):
    apply_faults(cluster, fault, node)
    cluster.wait_for_node(node, up=False)
    apply_faults(cluster, "restart", node)
    cluster.wait_for_node(node, up=True)


@requires_rounds
@pytest.mark.parametrize("loses_power", [False, True])
def test_declare_lost_keeps_a_write_beside_an_old_source(start_cluster, select_release, loses_power):
    cluster, source, former_voter, arguments = destroy_two_voters(start_cluster, select_release, delay_syncs)
    result = cluster.run(*arguments, "--timeout-s", 2, check=False)
    if loses_power:
        apply_faults(cluster, "power-loss", source)
        cluster.wait_for_node(source, up=False)
    select_release("old")
    apply_faults(cluster, "restart", source)
    select_release("new")
    cluster.wait_for_node(source, up=True)
    if result.returncode != 0:
        apply_faults(cluster, "heal", source)
        for node in (source, former_voter):  # Either may now have the best log.
            restart_killed_node(cluster, node)
        cluster.run(*arguments, "--timeout-s", 60)
    value = cluster.run("get", "clip", "-", "--timeout-s", 60).stdout
    assert_promise(value == b"new", (value, result))


@requires_rounds
def test_group_serves_if_its_source_restarts_beside_an_old_survivor(start_cluster, select_release):
    cluster, source, _, arguments = destroy_two_voters(start_cluster, select_release, upgrade_node)
    delay_syncs(cluster, source)  # The new lineage does not become durable.
    cluster.run(*arguments)
    restart_killed_node(cluster, source, "power-loss")
    result = cluster.run("get", "clip", "-", "--timeout-s", 15, check=False)
    assert_promise(result.returncode == 0, cluster.run("explain", 0).stdout)
