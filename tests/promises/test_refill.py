"""A wiped node of a cluster without client traffic gets its records with their payloads, and is interrupted."""

import concurrent.futures
import re
import signal
import time

import pytest

from cluster.harness import wait_until
from promises.clients import create_payload
from promises.faults import apply_faults, assert_no_damage_reports, read_all_keys_without_each_node, send_signal
from promises.stores import list_segments, read_segments

OBJECT_COUNT = 300
OBJECT_SIZE = 100_000


def count_segment_bytes(cluster, node):
    return sum(path.stat().st_size for path in list_segments(cluster, node))


@pytest.mark.usefixtures("disk_directory")
@pytest.mark.parametrize("interruption", ["sources", "receiver", "writes"])
def test_interrupted_refill(record_load, generator, interruption):
    """With 1 group, each MiB takes a round trip of 20 ms."""
    with record_load(nodes=3, groups=1, sync_delay_ms=2, network_delay_ms=0) as (cluster, recorder):
        wiped_node, *source_nodes = generator.sample(range(3), 3)
        recorder.is_load_suspended, recorder.size_weights = True, {100: 5, 4096: 5, 140_000: 1}
        recorder.create_objects(OBJECT_COUNT, OBJECT_SIZE)
        keys = recorder.unique_keys[-OBJECT_COUNT:]
        time.sleep(1.2)  # Requests count as recent until 50 ms after the next sweep of a node.
        cluster.start(network_delay_ms=20)  # Applies only to the processes that start from now on.
        apply_faults(cluster, "kill", wiped_node)
        apply_faults(cluster, "wipe", wiped_node)
        failed_nodes = {"sources": source_nodes, "receiver": [wiped_node], "writes": []}[interruption]
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            restart = pool.submit(apply_faults, cluster, "restart", wiped_node)
            wait_until(lambda: count_segment_bytes(cluster, wiped_node) > 2**21, "the refill has started")
            send_signal(cluster, signal.SIGSTOP, *failed_nodes)
            recorder.is_load_suspended = interruption != "writes"
            journal = read_segments(cluster, wiped_node)
            if interruption == "writes":  # Changes keys on both sides of the cursor.
                list(pool.map(lambda key: recorder.delete(recorder.client, key), keys[::20]))
                list(pool.map(lambda key: recorder.put(recorder.client, key, 5000), keys[1::20]))
            restart.result()
        assert len(journal) < OBJECT_COUNT * OBJECT_SIZE, "the refill was complete before its interruption"
        stored_keys = set(re.findall(rb"unique/\d+(?=\xa0\x8d\x06)", journal))  # The encoded OBJECT_SIZE follows.
        assert len(stored_keys) < 2 * len(journal) // OBJECT_SIZE, "the records came without their payloads"
        apply_faults(cluster, "power-loss", *failed_nodes)
        cluster.start(network_delay_ms=0)
        cluster.wait_until_clean()
        journal = read_segments(cluster, wiped_node)
        for key in keys[21::20] + keys[22::20]:
            is_stored = create_payload(recorder.get(recorder.client, key).value) in journal
            assert is_stored, f"the payload of {key} is not in the segments of node {wiped_node}"
        recorder.is_load_suspended = False
        read_all_keys_without_each_node(cluster, recorder)
        generations = [cluster.get_node_status(node)["generation"] for node in (wiped_node, *source_nodes)]
        assert generations == [2, 1, 1]
        assert_no_damage_reports(cluster)
