"""P2, P8: after a power cut, one holder of a put is rolled back, and the other salvages its store."""

import contextlib

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.clients import NativeClient, create_payload
from promises.faults import apply_faults, apply_monitor_faults, wait_for_awaited_nodes
from promises.history import Outcome
from promises.stores import list_segments
from promises.test_salvaged_journal_gap import BATCH_MAGIC, zero_range

NEW_VALUE = "new:100"


def salvage_holder_after_power_cut(cluster, rolls_back):
    """Leaves the put on two voters, and damages an earlier batch on one of them. Returns that node."""
    for key in ("unrelated-key", "key", "later", "later", "later"):
        cluster.put_object(key, b"old")
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    holder, stale_node = [node for node in row["voters"] if node != row["primary"]]
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        apply_monitor_faults(cluster, "kill")  # They must not see a sequence that the snapshot lacks.
        apply_faults(cluster, "isolate", stale_node)
        apply_faults(cluster, "snapshot", row["primary"])
        assert client.put("key", NEW_VALUE, None).outcome is Outcome.OK
    cluster.apply_fault("power-loss", "all")
    apply_faults(cluster, "kill", *row["voters"])
    if rolls_back:
        apply_faults(cluster, "rollback", row["primary"])
    (path,) = list_segments(cluster, holder)
    content = path.read_bytes()
    offset = content.rindex(BATCH_MAGIC, 0, content.index(b"unrelated-key"))
    zero_range(path, offset, offset + 64)
    cluster.apply_fault("restart", "all")
    wait_until(lambda: cluster.run_json("status")["up_node_count"] == 6, "all nodes are up")
    return holder


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_put_outlives_a_rollback_beside_a_salvage(start_cluster, has_trigger):
    cluster = start_cluster(groups=1, index_servers=0)
    salvage_holder_after_power_cut(cluster, rolls_back=has_trigger)
    result = cluster.run("get", "key", "-", "--timeout-s", 10, check=False)
    assert_promise(result.stdout != b"old", result)
    assert has_trigger or result.stdout == create_payload(NEW_VALUE)


@pytest.mark.parametrize("command", ["trust-disks", pytest.param("declare-lost", marks=pytest.mark.long)])
def test_release_quarantines_the_put_of_the_salvaged_holder(start_cluster, command):
    cluster = start_cluster(groups=1, index_servers=0)
    holder = salvage_holder_after_power_cut(cluster, rolls_back=True)
    wait_until(lambda: b"damaged copy on node %d" % holder in cluster.run("explain", 0).stdout, "the group waits")
    wait_for_awaited_nodes(cluster, [holder])
    if command == "trust-disks":
        cluster.run(command, "--yes")
    else:
        apply_faults(cluster, "kill", holder)
        cluster.wait_for_node(holder, up=False)
        cluster.run(command, f"node:{holder}", "--yes")
        apply_faults(cluster, "restart", holder)
    cluster.wait_until_clean()
    wait_until(lambda: b"key " in cluster.run("quarantine", "list").stdout, "the put is reported")
    cluster.run("quarantine", "restore", "key")
    assert cluster.get_object("key") == create_payload(NEW_VALUE)
