"""With 3 racks, no two voters of a group share one, so the loss of a rack stops no group."""

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults

RACK_COUNT = 3


def get_voters(cluster, group):
    """Asserts that the voters are in distinct racks."""
    voters = cluster.run_json("explain", group)["voters"]
    assert_promise(len({node % RACK_COUNT for node in voters}) == len(voters), f"group {group} has the voters {voters}")
    return voters


def test_a_drain_of_two_racks_keeps_the_voters_in_distinct_racks(start_cluster):
    groups = range(24)
    cluster = start_cluster(groups=len(groups))
    # The new targets in rack 1 copy slowly, so that each intermediate voter set lasts.
    cluster.apply_fault("slow-disk", "node:4", sync_delay_ms=150)
    cluster.run("drain", "node:0", "node:1")
    wait_until(lambda: all([{0, 1}.isdisjoint(get_voters(cluster, group)) for group in groups]), "the drain ends")


def test_a_stand_in_never_votes_beside_a_voter_of_its_rack(start_cluster):
    cluster = start_cluster(groups=1, eviction_delay_ms=500)
    cluster.put_object("key", b"value")
    first_voter, *other_voters = get_voters(cluster, 0)
    cluster.apply_fault("kill", f"rack:{first_voter % RACK_COUNT}")

    def get_stand_in():
        row = cluster.run_json("explain", 0)
        return row if row["stand_in"] is not None and len(row["voters"]) == 2 else None

    stand_in = wait_until(get_stand_in, "the group has 2 voters and a stand-in")["stand_in"]
    (failed_voter,) = [node for node in other_voters if node % RACK_COUNT != stand_in % RACK_COUNT]
    apply_faults(cluster, "kill", failed_voter)
    wait_until(lambda: failed_voter not in get_voters(cluster, 0), "another node votes")
    cluster.put_object("new", b"new value")
    assert cluster.get_object("key") == b"value"
