"""P4, P60: groups with a primary of the last release serve beside an upgraded voter while the third is down."""

import pytest

from cluster.known_issues import assert_promise
from cluster.releases import requires_release, upgrade_monitors
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.test_lost_write import get_voters

pytestmark = [requires_release, requires_rounds]


def test_trust_disks_releases_the_groups_of_an_old_primary(start_cluster, select_release):
    cluster = start_cluster(nodes=3, groups=6)
    upgrade_monitors(cluster, select_release)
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


@pytest.mark.parametrize("is_committed", [True, False])
def test_a_group_serves_beside_an_old_voter_with_uncommitted_entries(start_cluster, select_release, is_committed):
    """The stopped node has a proof file, so the group needs no `trust-disks`."""
    cluster = start_cluster(nodes=3, groups=1)
    upgrade_monitors(cluster, select_release)
    cluster.put_object("key", b"old")
    cluster.wait_until_clean()
    _, upgraded_node, absent_node = get_voters(cluster)
    apply_faults(cluster, "stop", upgraded_node)
    if is_committed:
        cluster.put_object("key", b"new")
    cluster.apply_fault("slow-disk", f"node:{absent_node}", sync_delay_ms=60000)
    assert cluster.run("put", "uncommitted", "-", "--timeout-s", 3, check=False).returncode != 0
    apply_faults(cluster, "kill", absent_node)
    cluster.wait_for_node(absent_node, up=False)
    apply_faults(cluster, "restart", upgraded_node)
    assert_promise(cluster.get_object("key") == (b"new" if is_committed else b"old"), "the write is lost")
