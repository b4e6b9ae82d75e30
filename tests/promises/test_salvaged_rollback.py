"""A store that knows that it has lost synced journal batches must not help a group to serve an older value."""

import pytest

from cluster.known_issues import assert_promise
from promises.faults import apply_faults
from promises.stores import list_segments
from promises.test_truncated_entries_limits import read_restored_value

KEY, OLD_VALUE, NEW_VALUE = "clip", b"old-value", b"new-value"


def zero_batch_header(cluster, node, payload):
    """Zeroes the 32 bytes before `payload`, which are in the header of its batch."""
    (path,) = [path for path in list_segments(cluster, node) if payload in path.read_bytes()]
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(payload) - 32)
        file.write(bytes(32))


def store_value_on_nodes_0_and_1(start_cluster):
    """Returns a cluster whose nodes are all down. Node 2 has only OLD_VALUE."""
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object(KEY, OLD_VALUE)
    cluster.wait_until_clean()
    apply_faults(cluster, "stop", 2)
    cluster.put_object(KEY, NEW_VALUE)
    apply_faults(cluster, "kill", 0, 1)
    return cluster


def try_get_value(cluster):
    return cluster.run("get", KEY, "-", "--timeout-s", 5, check=False).stdout


@pytest.mark.parametrize("second_fault", ["replaced_disk", "damaged_journal", "none"])
def test_a_lost_batch_does_not_roll_back_an_acknowledged_put(start_cluster, second_fault):
    cluster = store_value_on_nodes_0_and_1(start_cluster)
    zero_batch_header(cluster, 0, NEW_VALUE)
    if second_fault == "replaced_disk":
        apply_faults(cluster, "wipe", 1)
    elif second_fault == "damaged_journal":
        zero_batch_header(cluster, 1, NEW_VALUE)
    apply_faults(cluster, "restart", 0, 1, 2)
    value = try_get_value(cluster)
    assert_promise(value != OLD_VALUE, "get returned the value before the acknowledged put")
    assert second_fault != "none" or value == NEW_VALUE


@pytest.mark.parametrize("first_fault", ["damaged_journal", "none"])
def test_a_put_survives_on_a_disk_that_is_mounted_late(start_cluster, first_fault):
    cluster = store_value_on_nodes_0_and_1(start_cluster)
    if first_fault == "damaged_journal":
        zero_batch_header(cluster, 0, NEW_VALUE)
    data_directory, unmounted_disk = cluster.directory / "node-1/data", cluster.directory / "unmounted"
    data_directory.rename(unmounted_disk)
    apply_faults(cluster, "restart", 0, 1, 2)
    if try_get_value(cluster):
        cluster.wait_until_clean()
    apply_faults(cluster, "stop", 1)
    data_directory.rename(cluster.directory / "mount-point")
    unmounted_disk.rename(data_directory)
    apply_faults(cluster, "restart", 1)
    cluster.wait_until_clean()
    value = cluster.get_object(KEY)
    assert_promise(value == NEW_VALUE, f"get returned {value!r}, although the intact disk of node 1 held the put")


def test_declare_lost_keeps_the_writes_before_a_lost_batch(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    apply_faults(cluster, "stop", 2)
    cluster.put_object("earlier", OLD_VALUE)
    cluster.put_object(KEY, NEW_VALUE)
    apply_faults(cluster, "kill", 0, 1)
    zero_batch_header(cluster, 0, NEW_VALUE)
    apply_faults(cluster, "restart", 0, 2)
    cluster.wait_for_node(0, up=True, generation=2)
    cluster.wait_for_node(2, up=True)
    cluster.wait_for_node(1, up=False)
    cluster.run("declare-lost", "node:1", "--yes", "--timeout-s", 60)
    assert_promise(read_restored_value(cluster, "earlier") == OLD_VALUE, "the only copy was on the salvaged store")
