"""A full voter does not pull the payloads that it has evicted while they do not fit."""

import os
import re
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.deployment import Deployment
from cluster.harness import fetch_metrics
from cluster.known_issues import assert_promise
from cluster.restores import start_three_nodes
from cluster.status_codes import OK
from promises.faults import get_missing_counts

FULL_NODE = 2
CAPACITY_BYTES = 100_000_000
STORED_BYTES = 130_000_000
LARGE_OBJECT_SIZE = 16_000_000  # Evicting one such blob ends the store's shortage of space.
SMALL_OBJECT_SIZE = 300_000


def read_recovery_bytes(metrics_address):
    return float(re.findall(r"\nkaskade_node_recovery_bytes_total (\S+)", fetch_metrics(metrics_address))[0])


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_full_voter_stops_pulling_in_an_idle_cluster(has_trigger):
    object_size = LARGE_OBJECT_SIZE if has_trigger else SMALL_OBJECT_SIZE
    with Deployment() as cluster:
        metrics_address = f"{cluster.host}:9200"
        start_three_nodes(cluster)
        cluster.stop_processes(f"node-{FULL_NODE}")
        cluster.start_node(FULL_NODE, "--capacity-bytes", CAPACITY_BYTES, "--metrics-address", metrics_address)
        cluster.wait_for_node(FULL_NODE, up=True)
        cluster.wait_until_clean()
        with BulkClient(cluster) as client:
            for key in make_keys(STORED_BYTES // object_size, 20):
                assert client.put_object(key, os.urandom(object_size)) == OK
            for key in make_keys(1800, 1000):  # These records fit only if the node evicts payloads.
                assert client.put_object(key, bytes(100)) == OK
                time.sleep(0.03)
        assert get_missing_counts(cluster, 0)[FULL_NODE] > 0, "the node has space for all payloads"
        time.sleep(15)
        start_bytes = read_recovery_bytes(metrics_address)
        time.sleep(30)
        pulled_bytes = read_recovery_bytes(metrics_address) - start_bytes
        assert_promise(pulled_bytes <= 2 * LARGE_OBJECT_SIZE, f"the node pulled {pulled_bytes:.0f} bytes while idle")
