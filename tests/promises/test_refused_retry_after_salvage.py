"""A snapshot drops an entry whose request has a result, but that result is the refusal of its retry."""

import signal
import subprocess
import time

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import kill_child, pause_process
from cluster.status_codes import CONDITION_FAILED
from promises.faults import apply_faults, apply_monitor_faults
from promises.stores import CAPACITY_BYTES, list_segments, read_segments
from promises.test_salvaged_duplicate_indexes import move_primary
from promises.test_salvaged_journal_gap import BATCH_MAGIC, HOLDER, OTHERS, declare_others_lost, zero_range
from promises.test_truncated_entries_limits import read_value

REFUSED_VALUE = b"never committed"


@pytest.mark.parametrize("is_retried", [False, True])
def test_salvage_omits_a_put_whose_retry_was_refused(start_cluster, is_retried):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    cluster.put_object("first", b"value")
    put = cluster.start_command("put", "key", "-", "--if-absent", stdin=subprocess.PIPE)
    try:
        time.sleep(1)  # The client needs a monitor to open.
        apply_monitor_faults(cluster, "pause")
        apply_faults(cluster, "kill", *OTHERS)
        put.stdin.write(REFUSED_VALUE)
        put.stdin.close()
        wait_until(lambda: REFUSED_VALUE in read_segments(cluster, HOLDER), "the primary appends the put", 20)
        pause_process(put.pid)
        apply_faults(cluster, "kill", HOLDER)
        apply_monitor_faults(cluster, "resume")
        apply_faults(cluster, "restart", *OTHERS)
        for _ in range(3):
            cluster.put_object("key", b"acknowledged")
        if is_retried:
            put.send_signal(signal.SIGCONT)
            assert put.wait(30) == CONDITION_FAILED
    finally:
        kill_child(put)
    apply_faults(cluster, "stop", *OTHERS)  # A restart trims their logs, so HOLDER needs a snapshot.
    apply_faults(cluster, "restart", *OTHERS)
    cluster.put_object("last", b"value")
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_until_clean()

    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    (path,) = list_segments(cluster, HOLDER)
    content = path.read_bytes()
    zero_range(path, content.index(BATCH_MAGIC, content.index(REFUSED_VALUE)), len(content))
    declare_others_lost(cluster)
    assert read_value(cluster, "first") == b"value"
    assert_promise(read_value(cluster, "key") != REFUSED_VALUE, "the key has the value of the discarded put")
