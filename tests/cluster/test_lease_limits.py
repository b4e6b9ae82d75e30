"""Rule L: an open transfer outlives the restart of all holders of its blob."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from subprocess import PIPE

import pytest

from cluster.harness import TIMEOUT_S, wait_until
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from cluster.processes import kill_child, pause_process
from cluster.status_codes import OBJECT_CHANGED, OK
from cluster.test_replaced_download_beside_restarts import DATA, MIB, open_download_and_delete
from cluster.test_streamed_put_during_crashes import NODES, count_staged_bytes
from promises.faults import apply_faults, send_signal

SUSPENSION_TIME_S = 85  # Exceeds the 65 s of a saved lease, and the 10 s for which a replaced blob stays.


@pytest.mark.long
@parametrize_trigger(mark_known_issue("the client discards chunks that no holder has synced"))
def test_running_put_outlives_a_power_cut_of_all_holders(start_cluster, has_trigger):
    """The control kills the holders. The put's input never pauses, since the holders sync an idle upload."""
    cluster = start_cluster(nodes=3, groups=1)
    data, block_size = 2 * DATA, MIB // 8

    def write_input():
        for offset in range(0, len(data), block_size):
            put.stdin.write(data[offset:offset + block_size])
            time.sleep(0.02)

    with ThreadPoolExecutor(1) as pool:
        put = cluster.start_command("put", "key", "-", stdin=PIPE, stderr=PIPE)
        try:
            writer = pool.submit(write_input)
            wait_until(lambda: all(count_staged_bytes(cluster, node) >= 24 * MIB for node in NODES), "staged bytes")
            send_signal(cluster, signal.SIGSTOP, *NODES)
            assert not writer.done()
            apply_faults(cluster, "power-loss" if has_trigger else "kill", *NODES)
            apply_faults(cluster, "restart", *NODES)
            cluster.wait_until_clean()
            writer.exception(TIMEOUT_S)  # A failed put closes the pipe.
            error_text = put.communicate(timeout=TIMEOUT_S)[1]
        finally:
            kill_child(put)
    assert_promise(b"every node that held the staged bytes failed" not in error_text, error_text)
    assert put.returncode == OK, error_text
    assert cluster.get_object("key") == data


@pytest.mark.long
@parametrize_trigger(mark_known_issue("a saved lease ends 65 s after the node's start, instead of after 10 minutes"))
def test_suspended_download_outlives_a_rolling_restart(start_cluster, has_trigger):
    """The control restarts no node."""
    cluster = start_cluster(nodes=3, groups=1)
    with open_download_and_delete(cluster) as process:
        time.sleep(4)  # The command fills its pipe, so no timeout runs during its pause, and the nodes save its lease.
        pause_process(process.pid)
        for node in NODES if has_trigger else ():
            for action in ("stop", "restart"):
                apply_faults(cluster, action, node)
            cluster.wait_until_clean()
        time.sleep(SUSPENSION_TIME_S)
        process.send_signal(signal.SIGCONT)
        remainder = process.stdout.read()
        assert_promise(process.wait(TIMEOUT_S) != OBJECT_CHANGED, process.stderr.read())
    assert (process.returncode, remainder) == (OK, DATA[MIB:])
