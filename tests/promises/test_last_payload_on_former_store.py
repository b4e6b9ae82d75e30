"""P25: the only intact payload is on a disk that was not mounted at the latest start of its node."""

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import CORRUPTED, UNAVAILABLE
from promises.faults import apply_faults
from promises.test_lost_write import LOST_VALUE, find_segments, get_voters


@pytest.mark.parametrize("outcome", ["node_is_down", "node_is_up", "disk_is_declared_lost"])
def test_get_reports_no_loss_while_the_disk_is_not_mounted(start_cluster, outcome):
    is_node_up = outcome != "node_is_down"
    cluster = start_cluster(nodes=4, racks=4, groups=1)
    cluster.put_object("key", LOST_VALUE)
    cluster.wait_until_clean()
    *damaged_nodes, holder = get_voters(cluster)
    apply_faults(cluster, "kill", holder, *damaged_nodes)
    for node in damaged_nodes:
        for path in find_segments(cluster, node):
            path.write_bytes(path.read_bytes().replace(LOST_VALUE, bytes(len(LOST_VALUE))))
    apply_faults(cluster, "restart", *damaged_nodes)
    cluster.wait_for_node(holder, up=False)
    cluster.run("drain", f"node:{holder}")
    wait_until(lambda: holder not in cluster.run_json("locate", "key")["targets"], "the group has another target")
    data_directory = cluster.directory / f"node-{holder}/data"
    unmounted_directory = data_directory.rename(data_directory.with_name("unmounted"))
    data_directory.mkdir()
    apply_faults(cluster, "restart", holder)
    cluster.wait_for_node(holder, up=True, generation=2)
    if not is_node_up:
        apply_faults(cluster, "kill", holder)
        cluster.wait_for_node(holder, up=False)
    result = cluster.run("get", "key", "-", "--timeout-s", 15, check=False)
    assert_promise(result.returncode == UNAVAILABLE, result.stderr)
    if outcome == "disk_is_declared_lost":
        assert b"declare-lost" in result.stderr
        assert cluster.run_json("declare-lost", "--yes")["nodes"] == [holder]
        assert cluster.run("get", "key", "-", check=False).returncode == CORRUPTED

    if is_node_up:
        apply_faults(cluster, "kill", holder)
    data_directory.rename(data_directory.with_name("empty"))
    unmounted_directory.rename(data_directory)
    apply_faults(cluster, "restart", holder)
    cluster.wait_for_node(holder, up=True, generation=3)
    assert cluster.get_object("key") == LOST_VALUE
