"""P4, P60: `trust-disks` releases the groups whose primary of 0244dab waits because of an upgraded voter."""

from cluster.known_issues import assert_promise, mark_known_issue
from cluster.releases import requires_release
from promises.faults import apply_faults

pytestmark = requires_release


@mark_known_issue("a voter of 0244dab cannot be fenced", is_certain=False)
def test_trust_disks_releases_the_groups_of_an_old_primary(start_cluster, select_release):
    cluster = start_cluster(nodes=3, groups=6)
    select_release("new")
    for monitor in range(3):
        for action in ("stop", "restart"):
            cluster.apply_fault(action, f"monitor:{monitor}")
        cluster.wait_until_clean()
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    cluster.run("ok-to-stop", "node:1")
    apply_faults(cluster, "stop", 1)
    apply_faults(cluster, "kill", 2)  # It fails while node 1 is being upgraded.
    for node in (1, 2):
        cluster.wait_for_node(node, up=False)
    apply_faults(cluster, "restart", 1)
    cluster.wait_for_node(1, up=True)
    for _ in range(3):
        listing = cluster.run("ls", "--timeout-s", 3, check=False)
        if listing.returncode == 0:
            break
        release = cluster.run("trust-disks", "--yes", "--timeout-s", 3, check=False)
    assert_promise(listing.returncode == 0, listing.returncode and release.stderr)
