"""A takeover does not stop a group with two healthy voters if the successor has a hung disk and cannot catch up."""

import functools
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.harness import wait_until
from promises.faults import apply_faults

# Their records exceed what a store buffers, even for the catch-up of a primary.
KEY_COUNT = 24_000
METADATA_SIZE = 8000


def test_primary_pauses_beside_a_successor_with_a_hung_disk(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    # The first voter leads, or succeeds any other primary.
    hung_node = cluster.run_json("locate", "key")["voters"][0]
    cluster.apply_fault("slow-disk", f"node:{hung_node}", sync_delay_ms=60_000)
    with BulkClient(cluster, timeout_s=20) as client, ThreadPoolExecutor(1) as pool:
        put = functools.partial(client.put_object, data=b"value", metadata=bytes(METADATA_SIZE))
        assert count_codes(run_requests(put, make_keys(KEY_COUNT, 100))) == {0: KEY_COUNT}

        def find_healthy_row():
            row = cluster.run_json("locate", "key")
            return row["primary"] != hung_node and row

        row = wait_until(find_healthy_row, "a healthy voter leads")
        apply_faults(cluster, "pause", row["primary"])
        pending_put = pool.submit(put, b"key")  # Starts the takeover.
        time.sleep(1)
        apply_faults(cluster, "resume", row["primary"])
        assert pending_put.result() == 0
        assert client.get_object(b"key") == b"value"
