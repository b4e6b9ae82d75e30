"""P53: `declare-lost` restarts a group from a node of 0244dab, which does not report whether its log is durable."""

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.releases import requires_release
from promises.faults import apply_faults, apply_monitor_faults
from promises.markers import requires_rounds

pytestmark = requires_release

REASON = "declare-lost does not wait for the sync of a source of release 0244dab"


@requires_rounds
@pytest.mark.parametrize("loses_power", [False, pytest.param(True, marks=mark_known_issue(REASON))])
def test_declare_lost_keeps_a_write_beside_an_old_source(start_cluster, select_release, loses_power):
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
    cluster.apply_fault("slow-disk", f"node:{source}", sync_delay_ms=20_000)
    cluster.put_object("earlier", b"")  # Its sync delays that of the next put.
    cluster.put_object("clip", b"new")
    cluster.run("drain", f"node:{former_voter}")
    wait_until(lambda: new_voter in cluster.run_json("locate", "clip")["voters"], "the voter change")
    apply_faults(cluster, "kill", primary, new_voter)
    for node in range(4):
        cluster.wait_for_node(node, up=node in (source, former_voter))
    arguments = "declare-lost", f"node:{primary}", f"node:{new_voter}", "--yes"
    result = cluster.run(*arguments, "--timeout-s", 2, check=False)
    if loses_power:
        apply_faults(cluster, "power-loss", source)
        cluster.wait_for_node(source, up=False)
    select_release("old")
    apply_faults(cluster, "restart", source)
    select_release("new")
    cluster.wait_for_node(source, up=True)
    if result.returncode != 0:
        cluster.run(*arguments, "--timeout-s", 60)
    value = cluster.run("get", "clip", "-", "--timeout-s", 60).stdout
    assert_promise(value == b"new", (value, result))
