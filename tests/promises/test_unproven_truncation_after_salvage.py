"""A snapshot drops an entry after the results of its time have expired."""

import signal
import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import CORRUPTED, OK
from promises.faults import apply_faults, apply_monitor_faults, send_signal
from promises.markers import requires_rounds
from promises.stores import CAPACITY_BYTES, find_last_log_entry, list_segments, read_segments
from promises.test_salvaged_duplicate_indexes import move_primary
from promises.test_salvaged_journal_gap import BATCH_MAGIC, HOLDER, OTHERS, declare_others_lost, zero_range
from promises.test_truncated_entries_limits import read_restored_value, read_value


def write_other_key(cluster, is_expired):
    for _ in range(130 if is_expired else 3):  # A result expires after 120 s.
        cluster.put_object("last", b"value")
        time.sleep(1)


def catch_up_and_salvage(cluster, keeps_proofs=True):
    """HOLDER installs a snapshot, and then loses all batches after its last entry for "victim"."""
    (path,) = list_segments(cluster, HOLDER)
    entry_offset = find_last_log_entry(path.read_bytes(), b"victim")
    apply_faults(cluster, "stop", *OTHERS)  # A restart trims their logs, so HOLDER needs a snapshot.
    apply_faults(cluster, "restart", *OTHERS)
    cluster.put_object("last", b"value")
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    content = path.read_bytes()
    zero_range(path, content.index(BATCH_MAGIC, entry_offset), len(content))
    if not keeps_proofs:
        (cluster.directory / f"node-{HOLDER}/data/commit-proofs").unlink()
    declare_others_lost(cluster)


def truncate_write_of_replaced_key(cluster, kind):
    """Only HOLDER has a put or delete of "victim", which a later term replaces. HOLDER stays down."""
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    with BulkClient(cluster, timeout_s=1) as client:
        assert client.put_object(b"victim", b"acknowledged-1") == OK
        apply_monitor_faults(cluster, "pause")
        apply_faults(cluster, "kill", *OTHERS)
        code = client.put_object(b"victim", b"never committed") if kind == "put" else client.delete_object(b"victim")
        assert code != OK
    apply_faults(cluster, "kill", HOLDER)
    apply_monitor_faults(cluster, "resume")
    apply_faults(cluster, "restart", *OTHERS)
    assert read_value(cluster, "victim") == b"acknowledged-1"
    cluster.put_object("victim", b"acknowledged-2")


@pytest.mark.parametrize("is_expired", [False, pytest.param(True, marks=requires_rounds)])
@pytest.mark.parametrize("kind", ["put", "delete"])
def test_salvage_omits_a_truncated_write_of_a_replaced_key(start_cluster, kind, is_expired):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    truncate_write_of_replaced_key(cluster, kind)
    write_other_key(cluster, is_expired)
    catch_up_and_salvage(cluster)
    value = read_value(cluster, "victim")
    assert_promise(value.startswith(b"acknowledged"), value)


def test_salvage_quarantines_a_put_when_no_trace_of_its_truncation_remains(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    truncate_write_of_replaced_key(cluster, "put")
    catch_up_and_salvage(cluster, keeps_proofs=False)
    assert cluster.run("get", "victim", "-", check=False).returncode == CORRUPTED
    proven = cluster.run_json("quarantine", "list", "victim")["versions"][0]
    cluster.run("quarantine", "restore", "victim", "--version", proven["version"])
    assert read_value(cluster, "victim") == b"acknowledged-1"
    cluster.run("quarantine", "restore", "victim", "--as", "copy")
    assert cluster.get_object("copy") == b"never committed"


@pytest.mark.parametrize("is_expired", [False, pytest.param(True, marks=requires_rounds)])
def test_salvage_keeps_an_acknowledged_put_whose_tombstone_was_purged(start_cluster, is_expired):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES, eviction_delay_ms=2000)
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    with BulkClient(cluster) as client:
        assert client.put_object(b"victim", b"acknowledged-1") == OK
        assert client.put_object(b"victim", b"acknowledged-2") == OK
        wait_until(lambda: b"acknowledged-2" in read_segments(cluster, HOLDER), "the primary writes the entry")
        send_signal(cluster, signal.SIGKILL, HOLDER)  # The journal lacks the operation that applies the entry.
    apply_faults(cluster, "kill", HOLDER)
    cluster.run("rm", "victim")
    write_other_key(cluster, is_expired)
    cluster.wait_for_node(HOLDER, evicted=True)
    apply_faults(cluster, "fill-disk", *OTHERS)  # Raises the purge horizon without the usual delay.
    time.sleep(4)
    apply_faults(cluster, "heal", *OTHERS)
    catch_up_and_salvage(cluster)
    assert_promise(read_restored_value(cluster, "victim") != b"acknowledged-1", "the copy holds an intact newer value")
