"""Short pauses of one follower do not stall the large puts of its group."""

import os
import signal
import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise
from cluster.put_latencies import record_put_latencies
from promises.faults import send_signal


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_overwrites_do_not_wait_for_a_commit_notice(start_cluster, has_trigger):
    """The control puts a new key each time."""
    cluster, payload = start_cluster(nodes=3, groups=1), os.urandom(300_000)
    row = cluster.run_json("locate", "key")
    follower = [node for node in row["voters"] if node != row["primary"]][1]
    with BulkClient(cluster) as client, record_put_latencies(
        lambda key: client.put_object(b"key" if has_trigger else key, payload), writer_count=1, interval_s=0.02
    ) as latencies_s:
        for _ in range(8):
            send_signal(cluster, signal.SIGSTOP, follower)
            time.sleep(0.1)
            send_signal(cluster, signal.SIGCONT, follower)
            time.sleep(2.3)
    assert_promise(max(latencies_s) < 2, sorted(latencies_s)[-5:])
