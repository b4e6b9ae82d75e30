"""A failover truncates the first write of a group, so no committed request precedes it."""

import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults
from promises.markers import requires_rounds
from promises.stores import CAPACITY_BYTES, read_segments
from promises.test_salvaged_duplicate_indexes import move_primary
from promises.test_salvaged_journal_gap import HOLDER, OTHERS
from promises.test_truncated_entries_limits import read_value
from promises.test_unproven_truncation_after_salvage import catch_up_and_salvage, write_other_key


@requires_rounds
@pytest.mark.parametrize("has_earlier_write", [True, False])
def test_salvage_omits_the_truncated_first_put_of_a_group(start_cluster, has_earlier_write):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    with BulkClient(cluster, timeout_s=1) as client:
        if has_earlier_write:
            assert client.put_object(b"earlier", b"value") == OK
        apply_monitor_faults(cluster, "pause")
        apply_faults(cluster, "kill", *OTHERS)
        assert client.put_object(b"victim", b"never committed") != OK
    apply_faults(cluster, "kill", HOLDER)
    assert b"never committed" in read_segments(cluster, HOLDER)
    apply_monitor_faults(cluster, "resume")
    apply_faults(cluster, "restart", *OTHERS)
    assert cluster.run("head", "victim", check=False).returncode == 1
    for _ in range(3):  # The record's index must exceed that of the truncated entry.
        cluster.put_object("victim", b"acknowledged")
    write_other_key(cluster, is_expired=True)
    time.sleep(15)  # A node trims its results once the oldest is 135 s old.
    catch_up_and_salvage(cluster)
    value = read_value(cluster, "victim")
    assert_promise(value != b"never committed", value)
