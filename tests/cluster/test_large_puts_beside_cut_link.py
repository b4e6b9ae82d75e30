"""One cut link between two nodes does not stall large puts."""

import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise
from cluster.put_latencies import record_put_latencies
from cluster.test_partial_partitions import PartitionedDeployment, cut_links


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_voter_copies_blobs_from_the_holder_that_it_reaches(network, has_trigger):
    with PartitionedDeployment() as deployment:
        deployment.start_with_marked_links(network, [("node-0", "node-1")], group_count=12, node_count=3)
        with BulkClient(deployment, timeout_s=20) as client:
            if has_trigger:
                cut_links(network)
            time.sleep(3)  # Only the steady state counts.
            with record_put_latencies(lambda key: client.put_object(key, bytes(300_000)), 12, 0.2) as latencies_s:
                time.sleep(25)
    stalls_s = [latency_s for latency_s in latencies_s if latency_s > 0.9]
    assert_promise(len(stalls_s) <= 3, stalls_s)
