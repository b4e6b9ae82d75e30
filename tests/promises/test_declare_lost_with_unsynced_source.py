"""`declare-lost` does not give up a durable copy for a log that a power loss can still shorten."""

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, override_witness_quorum


@pytest.mark.parametrize("loses_power", [False, True])
def test_declare_lost_keeps_a_write_of_a_former_voter(start_cluster, loses_power):
    cluster = start_cluster(nodes=4, racks=4, groups=1)
    cluster.put_object("clip", b"old")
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
    override_witness_quorum(cluster)
    for node in range(4):
        cluster.wait_for_node(node, up=node in (source, former_voter))
    arguments = "declare-lost", f"node:{primary}", f"node:{new_voter}", "--yes"
    result = cluster.run(*arguments, "--timeout-s", 2, check=False)
    if loses_power:
        apply_faults(cluster, "power-loss", source)
        cluster.wait_for_node(source, up=False)
    apply_faults(cluster, "restart", source)
    if result.returncode != 0:
        cluster.wait_for_node(source, up=True)
        cluster.run(*arguments, "--timeout-s", 60)
    assert_promise(cluster.get_object("clip") == b"new", result)
