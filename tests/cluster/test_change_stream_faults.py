"""`kaskade changes` beside distant nodes, unavailable groups and slow consumers, and `ls` with unusual keys."""

import random
import subprocess
import threading
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.change_streams import follow_changes, repeat_puts
from cluster.harness import wait_until
from cluster.index_servers import put_keys, set_tombstone_retention
from cluster.processes import kill_child
from cluster.status_codes import UNAVAILABLE
from promises.faults import apply_faults
from promises.preload import compile_library

SYNC_TRACE_SOURCE = """
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
  dprintf(2, "fsync %d\\n", descriptor);
  return syscall(SYS_fsync, descriptor);
}
int fdatasync(int descriptor) { return fsync(descriptor); }
"""


def get_voters(cluster, key):
    return cluster.run_json("locate", key)["voters"]


def find_key_without_voters(cluster, nodes, max_count=0):
    keys = (f"other-{index}" for index in range(1000))
    return next(key for key in keys if len(set(nodes) & set(get_voters(cluster, key))) <= max_count).encode()


@pytest.mark.parametrize("delay_ms", [40, 200])
def test_replies_of_distant_nodes_count_beside_steady_writes(start_cluster, delay_ms):
    cluster = start_cluster(nodes=6, groups=16)
    cluster.put_object("key", b"value")
    distant_nodes = get_voters(cluster, "key")[:2]
    busy_key = find_key_without_voters(cluster, distant_nodes)
    for node in distant_nodes:
        cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=delay_ms)
    with repeat_puts(cluster, busy_key):
        assert b"put key" in cluster.run("changes", "--timeout-s", 15).stdout.splitlines()
        with follow_changes(cluster, "--from-now") as follower:
            follower.wait_for_line(b"put " + busy_key)
            cluster.run("rm", "key")
            follower.wait_for_line(b"delete key")


@pytest.mark.parametrize("paused_count", [2, 3])
def test_failed_run_with_from_now_omits_no_later_write(start_cluster, tmp_path, paused_count):
    cluster = start_cluster(nodes=6, groups=8)
    cursor = ("--cursor", tmp_path / "cursor")
    cluster.put_object("key", b"value")
    nodes = get_voters(cluster, "key")[:paused_count]
    apply_faults(cluster, "pause", *nodes)
    first_run = cluster.run("changes", "--from-now", *cursor, "--timeout-s", 3, check=False)
    assert first_run.returncode == UNAVAILABLE
    apply_faults(cluster, "resume", *nodes)
    cluster.wait_until_clean()
    keys = make_keys(100, 8)
    put_keys(cluster, keys)
    words = (first_run.stdout + cluster.run("changes", *cursor).stdout).split()
    assert set(keys) <= set(words) and b"loss" not in words
    assert (b"rescan" in words) == (paused_count == 3)


def test_follow_with_from_now_shows_the_writes_of_a_group_that_was_down(start_cluster):
    cluster = start_cluster(nodes=3, groups=2)
    apply_faults(cluster, "stop", 0, 1, 2)
    with follow_changes(cluster, "--from-now") as follower:
        follower.wait_for_kind(b"rescan")
        apply_faults(cluster, "restart", 0, 1, 2)
        cluster.put_object("key", b"value")
        follower.wait_for_line(b"put key")


def test_follow_prints_the_cursor_of_its_last_change_beside_an_unavailable_group(start_cluster):
    cluster = start_cluster(nodes=6, groups=8)
    nodes = get_voters(cluster, "key")[:2]
    key = find_key_without_voters(cluster, nodes)
    apply_faults(cluster, "pause", *nodes)
    with follow_changes(cluster, "--print-cursor", "--timeout-s", 3600) as follower:
        for _ in range(2):
            line_count = len(follower.read_lines())
            cluster.put_object(key.decode(), b"value")
            wait_until(
                lambda: [line.split()[0] for line in follower.read_lines()[line_count:]][-2:] == [b"put", b"cursor"],
                "a cursor follows the put",
                timeout_s=15,
            )


def test_output_is_synced_before_the_cursor(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(nodes=3, groups=2)
    cluster.put_object("key", b"value")
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(SYNC_TRACE_SOURCE, tmp_path / "trace.so")))
    with (tmp_path / "log").open("ab") as output:
        arguments = ("changes", "--cursor", tmp_path / "cursor")
        process = cluster.start_command(*arguments, stdout=output, stderr=subprocess.PIPE)
    syncs = process.communicate()[1].splitlines()
    assert process.returncode == 0 and syncs[0] == b"fsync 1" and len(syncs) > 1


@pytest.mark.long
def test_slow_consumer_scans_many_groups_with_a_short_retention(start_cluster):
    """One pass over the keys takes 27 s, and a group defers its purges for only 5 s after a page."""
    options = {"nodes": 3, "groups": 64}
    lines_per_s = 6000
    cluster = start_cluster(**options)
    set_tombstone_retention(cluster, 1, **options)
    keys = make_keys(160_000, 12)
    put_keys(cluster, keys)
    is_stopped = threading.Event()

    def overwrite_keys():
        with BulkClient(cluster) as client:
            while not is_stopped.wait(0.002):
                client.put_object(random.choice(keys), b"value")

    threads = [threading.Thread(target=overwrite_keys) for _ in range(5)]
    for thread in threads:
        thread.start()
    process = cluster.start_command("changes", stdout=subprocess.PIPE)
    start_time, words = time.monotonic(), set()
    try:
        for line_count, line in enumerate(process.stdout):
            words.update(line.split())
            if line_count % 200 == 0:
                time.sleep(max(0, start_time + line_count / lines_per_s - time.monotonic()))
            assert line_count < 2 * len(keys), "the groups are scanned again and again"
        assert process.wait() == 0 and set(keys) <= words
    finally:
        kill_child(process)
        is_stopped.set()
        for thread in threads:
            thread.join()


def test_ls_never_prints_a_part_of_a_key_with_a_zero_byte(start_cluster):
    cluster = start_cluster(nodes=3, groups=2)
    put_keys(cluster, [b"tmp/a\0clips/a.mp4", b"tmp/b"])
    result = cluster.run("ls", "-0", "tmp/", check=False)
    assert result.stdout == b"tmp/b\0" and result.returncode != 0 and rb"'tmp/a\x00clips/a.mp4'" in result.stderr
    assert cluster.run("ls", "tmp/").stdout == b"tmp/a\\x00clips/a.mp4\ntmp/b\n"
