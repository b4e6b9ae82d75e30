"""P5, P8: a group serves after a power cut during an upgrade, although a voter of 0.3.0 salvages its journal."""

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release_030, upgrade_monitors
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults
from promises.stores import list_segments
from promises.test_salvaged_journal_gap import BATCH_MAGIC, zero_range

NODES = range(6)


def damage_batch(cluster, node, key):
    (path,) = list_segments(cluster, node)
    content = path.read_bytes()
    offset = content.rindex(BATCH_MAGIC, 0, content.index(key))
    zero_range(path, offset, offset + 64)


@pytest.mark.long
@requires_release_030
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_group_serves_after_a_salvage_by_an_old_voter(select_release, start_cluster, has_trigger):
    """In the control, the damaged voter is upgraded too."""
    select_release("0.3.0")
    cluster = start_cluster(groups=1, index_servers=0)
    for key in ("unrelated-key", "key", "later", "later", "later"):
        cluster.put_object(key, b"value")
    cluster.wait_until_clean()
    upgrade_monitors(cluster, select_release)
    row = cluster.run_json("locate", "key")
    damaged_node = next(node for node in row["voters"] if node != row["primary"])
    upgraded_nodes = {node for node in row["voters"] if node != damaged_node or not has_trigger}
    for node in upgraded_nodes:
        apply_faults(cluster, "stop", node)
        apply_faults(cluster, "restart", node)
        cluster.wait_until_clean()
    cluster.apply_fault("power-loss", "all")
    apply_faults(cluster, "kill", *NODES)
    damage_batch(cluster, damaged_node, b"unrelated-key")
    apply_monitor_faults(cluster, "restart")
    for node in NODES:
        select_release("new" if node in upgraded_nodes else "0.3.0")
        apply_faults(cluster, "restart", node)
    select_release("new")
    wait_until(lambda: cluster.run_json("status")["up_node_count"] == len(NODES), "all nodes are up")
    result = cluster.run("get", "key", "-", "--timeout-s", 30, check=False)
    assert_promise(result.returncode == OK, result.stderr)
    assert result.stdout == b"value"
