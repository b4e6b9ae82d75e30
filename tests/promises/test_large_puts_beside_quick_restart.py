"""The quick restart of a crashed node does not stall large puts."""

import os
import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise
from cluster.put_latencies import record_put_latencies
from promises.faults import apply_faults


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_puts_do_not_wait_for_a_node_that_registers(start_cluster, has_trigger):
    """The control puts inline objects."""
    cluster = start_cluster(nodes=3, groups=3, sync_delay_ms=8, network_delay_ms=1)
    payload, longest_latencies_s = os.urandom(200_000 if has_trigger else 4000), []
    with BulkClient(cluster) as client:
        for node in [0, 1, 2] * 4:
            with record_put_latencies(lambda key: client.put_object(key, payload), 24, interval_s=0.03) as latencies_s:
                time.sleep(0.3)
                apply_faults(cluster, "kill", node)
                apply_faults(cluster, "restart", node)
                time.sleep(3)
            longest_latencies_s.append(max(latencies_s))
            assert_promise(sum(latency_s > 1.5 for latency_s in longest_latencies_s) < 2, longest_latencies_s)
            cluster.wait_until_clean()
