"""Payload recovery goes on after its link has become slow."""

import os

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.harness import wait_until
from cluster.status_codes import OK

MIB = 1 << 20


def test_recovery_goes_on_after_the_link_drops_to_10_mbit(start_cluster):
    cluster = start_cluster(nodes=3, groups=8)
    value = os.urandom(4 * MIB)
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, value), make_keys(100, 16))) == {OK}
    cluster.run("throttle", 1)
    cluster.replace_disk(2)
    cluster.wait_for_node(2, up=True, generation=2)
    cluster.apply_fault("slow-network", "node:2", network_delay_ms=30)  # Lets the window grow.
    cluster.run("throttle", 0)

    def measure_recovered_bytes():
        try:
            return sum(path.stat().st_size for path in cluster.directory.glob("node-2/data/blobs/*/*"))
        except FileNotFoundError:
            return 0

    wait_until(lambda: measure_recovered_bytes() > 150 * MIB, "recovery on the fast link")
    cluster.apply_fault("limit-link", "node:2", mbit_per_s=10)
    # More than the largest window, which may have been in flight.
    expected_bytes = min(wait_until(measure_recovered_bytes, "a size") + 17 * MIB, 100 * len(value))
    wait_until(lambda: measure_recovered_bytes() >= expected_bytes, "recovery on the slow link", timeout_s=90)
