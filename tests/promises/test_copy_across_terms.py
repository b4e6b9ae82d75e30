"""P13: a replaced disk is refilled, although its group starts a new term every few seconds."""

import signal
import time

import pytest

from cluster.change_streams import repeat_puts
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, send_signal
from promises.large_groups import list_followers, preload_objects, wait_for_explanation

OBJECT_COUNT = 300_000
PAUSE_S = 0.3
PAUSE_INTERVAL_S = 4
TIMEOUT_S = 100


@pytest.mark.long
@pytest.mark.cores(3)
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_new_member_votes_beside_takeovers(start_cluster, has_trigger):
    """The control pauses a follower instead of the primary, which starts no term."""
    cluster = start_cluster(nodes=4, racks=4, groups=1, auto_split="false", eviction_delay_ms=3000, network_delay_ms=2)
    preload_objects(cluster, OBJECT_COUNT)
    cluster.wait_until_clean()
    replaced_node = list_followers(cluster.run_json("explain", 0))[0]
    for action in ("kill", "wipe"):
        apply_faults(cluster, action, replaced_node)
    wait_for_explanation(cluster, lambda row: row["stand_in"] in row["voters"], "a stand-in votes")
    with repeat_puts(cluster, b"key"):
        apply_faults(cluster, "restart", replaced_node)
        cluster.wait_for_node(replaced_node, up=True)
        deadline = time.monotonic() + TIMEOUT_S
        while replaced_node not in (row := cluster.run_json("locate", "key"))["voters"]:
            assert_promise(time.monotonic() < deadline, f"node {replaced_node} does not vote after {TIMEOUT_S} s")
            paused_node = row["primary"] if has_trigger else list_followers(row)[0]
            send_signal(cluster, signal.SIGSTOP, paused_node)
            time.sleep(PAUSE_S)
            send_signal(cluster, signal.SIGCONT, paused_node)
            time.sleep(PAUSE_INTERVAL_S)
