"""An upgraded voter loses a synced write, and reports to a primary of the last release while the other copy is down."""

import contextlib
import time

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from promises.clients import NativeClient, create_payload
from promises.faults import apply_faults, assert_no_new_members
from promises.history import Outcome
from promises.markers import requires_rounds

pytestmark = [requires_release, requires_rounds]


def test_an_old_primary_waits_for_the_other_holder(start_cluster, select_release):
    cluster = start_cluster(nodes=3, groups=1)
    holder, damaged_node, stale_node = cluster.run_json("locate", "key")["targets"]
    select_release("new")
    for target in ("monitor:0", "monitor:1", "monitor:2", f"node:{damaged_node}"):
        for action in ("stop", "restart"):
            cluster.apply_fault(action, target)
        cluster.wait_until_clean()
    cluster.put_object("key", b"old")
    cluster.wait_until_clean()
    apply_faults(cluster, "stop", stale_node)
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        assert client.put("other", "other:10", None).outcome is Outcome.OK
        for monitor in range(3):  # No monitor then sees the sequence of the write.
            cluster.apply_fault("isolate", f"monitor:{monitor}")
        time.sleep(0.5)  # The monitors read their injected faults periodically.
        apply_faults(cluster, "snapshot", damaged_node)
        assert client.put("key", "new:10", None).outcome is Outcome.OK
    apply_faults(cluster, "kill", holder)
    apply_faults(cluster, "power-loss", damaged_node)
    apply_faults(cluster, "rollback", damaged_node)
    for monitor in range(3):
        cluster.apply_fault("heal", f"monitor:{monitor}")
    select_release("old")
    apply_faults(cluster, "restart", stale_node)
    select_release("new")
    for node in (holder, damaged_node):
        cluster.wait_for_node(node, up=False)
    wait_until(lambda: cluster.run_json("locate", "key")["primary"] == stale_node, "the old node is appointed")
    apply_faults(cluster, "restart", damaged_node)
    cluster.wait_for_node(damaged_node, up=True)
    assert_no_new_members(cluster)
    result = cluster.run("get", "key", "-", "--timeout-s", 3, check=False)
    assert_promise(result.stdout != b"old", "the group has peered without the holder of the write")
    apply_faults(cluster, "restart", holder)
    assert_promise(cluster.get_object("key") == create_payload("new:10"), "the write is lost")
