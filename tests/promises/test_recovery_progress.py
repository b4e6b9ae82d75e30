"""Payload recovery goes on after its link has become slow."""

import os
import time

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.harness import wait_until
from cluster.status_codes import OK

MIB = 1 << 20
TOTAL_SIZE = 400 * MIB


def slow_down_recovery(cluster, object_size, pattern):
    """Limits the link of a new disk in mid-recovery. Returns a function that sums the files that match `pattern`."""
    value = os.urandom(object_size)
    with BulkClient(cluster) as client:
        keys = make_keys(TOTAL_SIZE // object_size, 16)
        assert set(run_requests(lambda key: client.put_object(key, value), keys)) == {OK}
    cluster.run("throttle", 1)
    cluster.replace_disk(2)
    cluster.wait_for_node(2, up=True, generation=2)
    cluster.apply_fault("slow-network", "node:2", network_delay_ms=30)  # Lets the window grow.
    cluster.run("throttle", 0)

    def measure_recovered_bytes():
        try:
            return sum(path.stat().st_size for path in cluster.directory.glob(f"node-2/data/{pattern}"))
        except FileNotFoundError:
            return 0

    wait_until(lambda: measure_recovered_bytes() > 150 * MIB, "recovery on the fast link")
    cluster.apply_fault("limit-link", "node:2", mbit_per_s=10)
    return measure_recovered_bytes


def test_recovery_goes_on_after_the_link_drops_to_10_mbit(start_cluster):
    measure_recovered_bytes = slow_down_recovery(start_cluster(nodes=3, groups=8), 4 * MIB, "blobs/*/*")
    # More than the largest window, which may have been in flight.
    expected_bytes = min(wait_until(measure_recovered_bytes, "a size") + 17 * MIB, TOTAL_SIZE)
    wait_until(lambda: measure_recovered_bytes() >= expected_bytes, "recovery on the slow link", timeout_s=90)


def test_small_objects_in_flight_are_stored_after_the_link_drops_to_10_mbit(start_cluster):
    cluster = start_cluster(nodes=3, groups=8)
    slow_down_recovery(cluster, 16_000, "**/*")
    time.sleep(3)  # What arrived on the fast link is stored, and the requests in flight are overdue.
    max_counts: dict[int, int] = {}

    def has_progressed():
        members = {group: cluster.run_json("explain", group)["members"] for group in range(8)}
        counts = {
            group: member["missing_count"]
            for group in members for member in members[group] if member["node"] == 2 and "missing_count" in member
        }
        # A count rises while its group still copies records.
        max_counts.update({group: max(count, max_counts.get(group, 0)) for group, count in counts.items()})
        return list(counts.values()) == [0] * 8 or any(count < max_counts[group] for group, count in counts.items())

    # If the replies in flight and their repetitions are discarded, the link carries nothing else for 27 s.
    wait_until(has_progressed, "recovery on the slow link", timeout_s=12)
