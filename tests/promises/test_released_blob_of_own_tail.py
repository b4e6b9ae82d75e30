"""A voter whose catch-up waits for space keeps a blob that an unapplied entry of its own log uses."""

import os
import signal
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, send_signal
from promises.markers import requires_rounds
from promises.stores import CAPACITY_BYTES, read_segments
from promises.test_salvaged_duplicate_indexes import move_primary
from promises.test_truncated_entries_limits import read_value

BLOB_EXPIRY_S = 300
# HOLDER is alone in its rack, so it evicts no payload, and stays full.
HOLDER, OTHERS = 1, (0, 2)


@requires_rounds
@pytest.mark.parametrize("is_replaced", [False, True])
def test_declare_lost_keeps_an_acknowledged_blob_of_a_full_voter(start_cluster, is_replaced):
    cluster = start_cluster(nodes=3, racks=2, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    cluster.put_object("filler", bytes(33_000_000))
    cluster.wait_until_clean()
    value = os.urandom(1_100_000)
    with BulkClient(cluster) as client:
        assert client.put_object(b"victim", value) == OK
        wait_until(lambda: b"victim" in read_segments(cluster, HOLDER), "the primary writes the entry")
        send_signal(cluster, signal.SIGKILL, HOLDER)  # The journal lacks the operation that applies the entry.
        apply_faults(cluster, "kill", HOLDER)
        assert set(run_requests(lambda key: client.put_object(key, b"value"), make_keys(5000, 1000))) == {OK}
        assert client.put_object(b"victim" if is_replaced else b"other", b"newer") == OK
    apply_faults(cluster, "stop", *OTHERS)  # A restart trims their logs, so HOLDER needs a catch-up.
    apply_faults(cluster, "restart", *OTHERS)
    cluster.put_object("last", b"value")
    cluster.start(capacity_bytes=32 * 2**20)  # Applies only to the stopped node.
    time.sleep(3)
    time.sleep(BLOB_EXPIRY_S + 12)

    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    apply_faults(cluster, "wipe", *OTHERS)
    apply_faults(cluster, "restart", HOLDER, *OTHERS)
    wait_until(lambda: b"1 groups restart" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")
    assert len(read_value(cluster, "filler")) == 33_000_000
    result = read_value(cluster, "victim")
    assert_promise(result == value, result[:200])
