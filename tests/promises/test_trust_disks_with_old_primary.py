"""P4, P60: `trust-disks` releases the groups whose primary of 0244dab waits because of an upgraded voter."""

import pytest

from cluster.known_issues import assert_promise, mark_known_issue
from cluster.releases import requires_release
from promises.faults import apply_faults, wait_for_awaited_nodes
from promises.test_lost_write import get_voters

pytestmark = requires_release


def upgrade_monitors(cluster, select_release):
    select_release("new")
    for monitor in range(3):
        for action in ("stop", "restart"):
            cluster.apply_fault(action, f"monitor:{monitor}")
        cluster.wait_until_clean()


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


def start_group_with_old_voter_ahead(start_cluster, select_release, is_committed):
    """Returns the cluster, its voter of 0244dab with the highest log, and the absent voter that the group waits for."""
    cluster = start_cluster(nodes=3, groups=1)
    upgrade_monitors(cluster, select_release)
    cluster.put_object("key", b"old")
    cluster.wait_until_clean()
    old_node, upgraded_node, absent_node = get_voters(cluster)
    apply_faults(cluster, "stop", upgraded_node)
    if is_committed:
        cluster.put_object("key", b"new")
    cluster.apply_fault("slow-disk", f"node:{absent_node}", sync_delay_ms=60000)
    assert cluster.run("put", "uncommitted", "-", "--timeout-s", 3, check=False).returncode != 0
    apply_faults(cluster, "kill", absent_node)
    cluster.wait_for_node(absent_node, up=False)
    apply_faults(cluster, "restart", upgraded_node)
    wait_for_awaited_nodes(cluster, [absent_node])
    return cluster, old_node, absent_node


@pytest.mark.parametrize("is_committed", [True, False])
def test_an_old_voter_is_the_source_only_if_a_commit_proves_its_log(start_cluster, select_release, is_committed):
    cluster, old_node, absent_node = start_group_with_old_voter_ahead(start_cluster, select_release, is_committed)
    result = cluster.run("trust-disks", "--yes", "--timeout-s", 10, check=False)
    if not is_committed:
        assert_promise(f"the nodes {old_node}, whose release 0244dab".encode() in result.stderr, result)
        for action in ("stop", "restart"):
            apply_faults(cluster, action, old_node)
        cluster.wait_for_node(old_node, up=True)
        wait_for_awaited_nodes(cluster, [absent_node])
        result = cluster.run("trust-disks", "--yes", check=False)
    assert_promise(result.returncode == 0, result)
    assert_promise(cluster.get_object("key") == (b"new" if is_committed else b"old"), "the write is lost")


@mark_known_issue("a voter of 0244dab cannot confirm that its log is durable", is_certain=False)
def test_trust_disks_releases_a_group_whose_old_voter_has_uncommitted_entries(start_cluster, select_release):
    cluster, _, _ = start_group_with_old_voter_ahead(start_cluster, select_release, is_committed=False)
    result = cluster.run("trust-disks", "--yes", "--timeout-s", 10, check=False)
    assert_promise(result.returncode == 0, result.stderr)
    assert cluster.get_object("key") == b"old"
