"""Monitors of this build let a primary of the last release replace the second of two voters."""

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from promises.faults import apply_faults
from promises.markers import requires_rounds

pytestmark = [requires_release, requires_rounds]

EVICTION_DELAY_S = 20


def test_lone_voter_of_the_old_release_gets_a_second_voter(start_cluster, select_release):
    cluster = start_cluster(nodes=9, groups=1, eviction_delay_ms=EVICTION_DELAY_S * 1000)
    select_release("new")
    for monitor in range(3):
        for action in ("stop", "restart"):
            cluster.apply_fault(action, f"monitor:{monitor}")
        cluster.wait_until_clean()
    cluster.put_object("key", b"value")
    row = cluster.run_json("locate", "key")
    second_voter, third_voter = [node for node in row["voters"] if node != row["primary"]]
    cluster.apply_fault("kill", f"rack:{third_voter % 3}")
    wait_until(lambda: len(cluster.run_json("locate", "key")["voters"]) == 2, "the eviction")

    apply_faults(cluster, "kill", second_voter)
    cluster.put_object("key", b"new value")
    assert_promise(not cluster.get_node_status(second_voter)["evicted"], "the put waited for the eviction")
