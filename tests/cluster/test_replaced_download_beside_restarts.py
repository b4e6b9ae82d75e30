"""An open download of a deleted object, while the nodes that still hold its version restart."""

import concurrent.futures
import contextlib
import os
import signal
import subprocess
import time

from cluster.harness import TIMEOUT_S, wait_until
from cluster.known_issues import assert_promise
from cluster.processes import kill_child, pause_process
from cluster.status_codes import OBJECT_CHANGED

MIB = 1 << 20
DATA = os.urandom(MIB) * 24  # More than a download reads ahead.
ROUND_COUNT = 3


@contextlib.contextmanager
def open_download_and_delete(cluster, *options):
    """Yields a running `get` whose first MiB has been read."""
    cluster.put_object("clip", DATA)
    process = cluster.start_command("get", "clip", "-", *options, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        assert process.stdout.read(MIB) == DATA[:MIB]
        cluster.run("rm", "clip")
        yield process
    finally:
        kill_child(process)


def check_remainder(process, remainder, offset):
    assert_promise(process.wait(TIMEOUT_S) == 0, process.stderr.read())
    assert remainder == DATA[offset:]


def test_download_outlives_a_rolling_restart_that_began_before_the_put(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    for _ in range(ROUND_COUNT):
        cluster.apply_fault("stop", "node:2")
        with open_download_and_delete(cluster) as process:
            cluster.apply_fault("restart", "node:2")
            cluster.wait_until_clean()
            cluster.apply_fault("stop", "node:0")
            assert process.stdout.read(6 * MIB) == DATA[MIB:7 * MIB]  # The client learns that node 0 is down.
            cluster.apply_fault("restart", "node:0")
            cluster.wait_until_clean()
            cluster.apply_fault("stop", "node:1")
            check_remainder(process, process.stdout.read(), 7 * MIB)
        cluster.apply_fault("restart", "node:1")
        cluster.wait_until_clean()


def test_download_outlives_a_restart_of_all_nodes(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    for _ in range(ROUND_COUNT):
        with concurrent.futures.ThreadPoolExecutor(1) as pool, open_download_and_delete(cluster) as process:
            for node in range(3):
                cluster.apply_fault("kill", f"node:{node}")
            assert process.stdout.read(MIB) == DATA[MIB:2 * MIB]  # From the read-ahead. The next request finds no node.
            remainder = pool.submit(process.stdout.read)
            wait_until(lambda: not all(node["up"] for node in cluster.get_nodes().values()), "a down mark")
            cluster.apply_fault("restart", "all")
            check_remainder(process, remainder.result(), 2 * MIB)
        cluster.wait_until_clean()


def test_version_is_reported_gone_within_a_short_timeout_beside_a_dead_holder(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)

    def count_blobs():
        return sum(path.is_file() for path in cluster.directory.glob("node-[01]/data/blobs/*/*"))

    with open_download_and_delete(cluster, "--timeout-s=9") as process:
        assert count_blobs()
        time.sleep(2)  # Lets the command fill its pipe, so that no timeout runs during its pause.
        pause_process(process.pid)
        cluster.apply_fault("kill", "node:2")
        for node in (0, 1):  # Only a lack of space ends the lease of a paused client this soon.
            cluster.apply_fault("fill-disk", f"node:{node}")
        wait_until(lambda: not count_blobs(), "the running nodes remove the version")
        process.send_signal(signal.SIGCONT)
        error_text = process.communicate(timeout=TIMEOUT_S)[1]
    assert_promise(process.returncode == OBJECT_CHANGED, error_text)
