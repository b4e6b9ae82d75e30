"""P9: the blobs of failed puts are released after 5 minutes, even if their node restarts meanwhile."""

import signal
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, send_signal
from promises.markers import requires_rounds

RESTART_INTERVAL_S = 180
INTERVAL_COUNT = 2  # Together they exceed GroupOptions::blob_expiry by 60 s.


@requires_rounds
@pytest.mark.parametrize("restarts_node", [False, True])
def test_unused_blobs_expire_on_a_node_that_restarts(start_cluster, restarts_node):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    primary = cluster.run_json("locate", "key")["primary"]
    holder, follower = sorted({0, 1, 2} - {primary})
    with BulkClient(cluster, timeout_s=3) as client:
        send_signal(cluster, signal.SIGKILL, primary, follower)
        apply_faults(cluster, "kill", primary, follower)
        assert OK not in run_requests(lambda key: client.put_object(key, bytes(500_000)), make_keys(4, 16), False, 4)
    apply_faults(cluster, "stop", holder)  # It forgets that the client has discarded the blobs.
    apply_faults(cluster, "restart", 0, 1, 2)
    cluster.wait_until_clean()

    def list_blobs():
        return list(cluster.directory.glob(f"node-{holder}/data/blobs/*/*"))

    assert list_blobs()
    for _ in range(INTERVAL_COUNT):
        time.sleep(RESTART_INTERVAL_S)
        if restarts_node:
            apply_faults(cluster, "stop", holder)
            apply_faults(cluster, "restart", holder)
        cluster.wait_until_clean()
    assert_promise(not list_blobs(), list_blobs())
