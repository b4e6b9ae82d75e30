"""Groups serve after a power loss during an upgrade from the last release that began with the nodes."""

import signal

from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from promises.faults import apply_faults, send_signal
from promises.markers import requires_rounds

pytestmark = [requires_release, requires_rounds]


def test_groups_of_an_old_primary_serve_once_all_nodes_are_up(start_cluster, select_release):
    cluster = start_cluster(nodes=3)
    cluster.wait_until_clean()
    select_release("new")
    for node in (1, 2):
        for action in ("stop", "restart"):
            apply_faults(cluster, action, node)
        cluster.wait_until_clean()
    send_signal(cluster, signal.SIGSTOP, 0, 1, 2)
    apply_faults(cluster, "power-loss", 0, 1, 2)
    select_release("old")
    apply_faults(cluster, "restart", 0)
    cluster.wait_for_node(0, up=True)
    select_release("new")
    apply_faults(cluster, "restart", 1, 2)
    result = cluster.run("wait-clean", "--timeout-s=20", check=False)
    assert_promise(result.returncode == 0, result.stderr)
