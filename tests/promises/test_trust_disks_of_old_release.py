"""P22: operators' machines are upgraded last, so the command of 0.2.0 works with upgraded monitors."""

from cluster.releases import requires_release, upgrade_monitors
from promises.faults import apply_faults, wait_for_awaited_nodes

pytestmark = requires_release


def test_old_command_releases_waiting_groups(start_cluster, select_release):
    cluster = start_cluster(nodes=3, groups=2)
    cluster.put_object("key", b"value")
    upgrade_monitors(cluster, select_release)
    select_release("old")
    apply_faults(cluster, "power-loss", 0, 1, 2)
    apply_faults(cluster, "restart", 0, 1)
    wait_for_awaited_nodes(cluster, [2])
    cluster.run("trust-disks", "--yes")
    assert cluster.get_object("key") == b"value"
