"""P4, rule O: a node that is killed during its graceful stop keeps the proof that a plain kill would leave."""

import signal
import time

import pytest

from cluster.known_issues import assert_promise
from promises.faults import apply_faults, send_signal


@pytest.mark.parametrize("is_stopping", [False, True])
def test_two_voters_serve_after_a_kill_beside_a_hung_sync(start_cluster, is_stopping):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"old value")
    cluster.wait_until_clean()
    primary = cluster.run_json("locate", "key")["primary"]
    follower = (primary + 1) % 3
    cluster.apply_fault("slow-disk", f"node:{follower}", sync_delay_ms=60_000)
    cluster.put_object("key", b"value")
    if is_stopping:
        send_signal(cluster, signal.SIGTERM, follower)
        time.sleep(5)  # The node stops serving within 3 s, and then waits for its disk.
        assert cluster.is_running(f"node-{follower}")
    apply_faults(cluster, "kill", follower, primary)
    for node in (follower, primary):
        cluster.wait_for_node(node, up=False)
    apply_faults(cluster, "restart", follower)
    cluster.wait_for_node(follower, up=True)
    result = cluster.run("get", "key", "-", "--timeout-s", 10, check=False)
    assert_promise(result.stdout == b"value", cluster.run("explain", 0, check=False).stdout)
