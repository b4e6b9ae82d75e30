"""Streamed uploads while their client or their nodes end."""

import contextlib
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

from cluster.harness import wait_until

MIB = 1 << 20
PART = random.Random(1).randbytes(8 * MIB)


@contextlib.contextmanager
def start_upload(cluster):
    """Yields a `kaskade put` that has sent most of PART, and waits for more input."""
    with cluster.start_command("put", "clip", "-", stdin=subprocess.PIPE) as put:
        try:
            put.stdin.write(PART)
            put.stdin.flush()
            yield put
        finally:
            put.kill()


def count_staged_files(cluster):
    return len(list(cluster.directory.glob("node-*/data/staging/*")))


def test_nodes_delete_the_staged_bytes_of_a_killed_client(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    with start_upload(cluster):
        wait_until(lambda: count_staged_files(cluster) == 3, "each voter has staged bytes")
    wait_until(lambda: count_staged_files(cluster) == 0, "the staged files are deleted")


def test_upload_survives_the_crash_of_its_only_running_holder(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.apply_fault("stop", "node:0")
    with start_upload(cluster) as put:
        cluster.apply_fault("stop", "node:1")
        with ThreadPoolExecutor() as executor:
            finish = executor.submit(put.communicate, 2 * PART)
            wait([finish], timeout=2)  # The upload would send on to node 2 alone in this time, if it did not wait.
            cluster.apply_fault("kill", "node:2")
            cluster.apply_fault("restart", "node:2")
            for node in (0, 1):
                cluster.apply_fault("restart", f"node:{node}")
            finish.result()
    assert put.returncode == 0 and cluster.get_object("clip") == 3 * PART
