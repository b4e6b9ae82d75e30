"""A snapshot drops a committed entry whose result has expired."""

import signal
import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, send_signal
from promises.markers import requires_rounds
from promises.stores import CAPACITY_BYTES, list_segments, read_segments
from promises.test_salvaged_duplicate_indexes import move_primary
from promises.test_salvaged_journal_gap import BATCH_MAGIC, HOLDER, OTHERS, declare_others_lost, zero_range
from promises.test_truncated_entries_limits import read_restored_value, read_value


@pytest.mark.parametrize("is_expired", [False, pytest.param(True, marks=requires_rounds)])
def test_salvage_keeps_an_acknowledged_put_whose_result_expired(start_cluster, is_expired):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    with BulkClient(cluster) as client:
        assert client.put_object(b"first", b"value") == OK
        assert client.put_object(b"key", b"acknowledged-1") == OK
        wait_until(lambda: b"acknowledged-1" in read_segments(cluster, HOLDER), "the primary writes the entry")
        send_signal(cluster, signal.SIGKILL, HOLDER)  # The journal lacks the operation that applies the entry.
    apply_faults(cluster, "kill", HOLDER)
    cluster.put_object("key", b"acknowledged-2")
    for _ in range(130 if is_expired else 3):  # A result expires after 120 s.
        cluster.put_object("last", b"value")
        time.sleep(1)
    apply_faults(cluster, "stop", *OTHERS)  # A restart trims their logs, so HOLDER needs a snapshot.
    apply_faults(cluster, "restart", *OTHERS)
    cluster.put_object("last", b"value")
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_until_clean()

    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    (path,) = list_segments(cluster, HOLDER)
    content = path.read_bytes()
    zero_range(path, content.index(BATCH_MAGIC, content.index(b"acknowledged-1")), len(content))
    declare_others_lost(cluster)
    assert read_value(cluster, "first") == b"value"
    value = read_restored_value(cluster, "key")
    assert_promise(value.startswith(b"acknowledged"), value)
