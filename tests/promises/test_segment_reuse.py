"""Power loss and corruption while the journal overwrites the files of collected segments."""

import concurrent.futures
import contextlib
import itertools
import os
import tempfile
import threading
from pathlib import Path

import pytest

from cluster.harness import wait_until
from promises.test_faults import apply_faults, assert_no_new_members
from promises.test_storage import assert_no_damage_reports, read_all_keys_without_each_node

CAPACITY_BYTES = 2**30  # Limits segments to 1 MiB, so that collection starts after 16 MiB of garbage.


@contextlib.contextmanager
def run_overwrites(recorder):
    """Overwrites inline objects during the `with` block. A read precedes each put, which would hide a lost write."""
    stop_event = threading.Event()

    def overwrite_keys(thread_index):
        keys = [f"overwritten/{thread_index}/{index}" for index in range(8)]
        recorder.unique_keys.extend(keys)
        for key in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.cycle(keys)):
            recorder.get(recorder.client, key)
            recorder.put(recorder.client, key, 120_000)

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        results = pool.map(overwrite_keys, range(4))
        try:
            yield
        finally:
            stop_event.set()
        list(results)


def wait_for_segment_reuse(cluster, node):
    """Returns when the newest journal segment is a file that had another name. Hard links identify the files."""
    with tempfile.TemporaryDirectory(dir=cluster.directory) as link_directory:

        def is_newest_segment_reused():
            paths = sorted((cluster.directory / f"node-{node}/data/segments").glob("0*"))
            for path in paths:
                with contextlib.suppress(FileExistsError, FileNotFoundError):
                    os.link(path, Path(link_directory, path.name))
            with contextlib.suppress(FileNotFoundError):
                return paths and paths[-1].stat().st_nlink > 2

        wait_until(is_newest_segment_reused, f"node {node} reuses a segment", timeout_s=40)


@pytest.mark.usefixtures("disk_directory")
def test_power_loss_and_corruption_in_reused_segments(record_load, generator):
    with record_load(nodes=3, capacity_bytes=CAPACITY_BYTES, sync_delay_ms=2) as (cluster, recorder):
        recorder.size_weights = {100: 1, 4096: 1}
        first_node, second_node, corrupted_node = generator.sample(range(3), 3)
        with run_overwrites(recorder):
            wait_for_segment_reuse(cluster, first_node)
            apply_faults(cluster, generator.choice(("kill", "power-loss")), first_node)
            apply_faults(cluster, "restart", first_node)
            wait_for_segment_reuse(cluster, second_node)
            cluster.apply_fault("power-loss", "all")
            cluster.apply_fault("restart", "all")
            recorder.read_all_keys()
            wait_for_segment_reuse(cluster, corrupted_node)
            assert_no_damage_reports(cluster)
            apply_faults(cluster, "kill", corrupted_node)
            for _ in range(10):
                cluster.apply_fault("corrupt", f"node:{corrupted_node}", seed=generator.randrange(2**31))
            apply_faults(cluster, "restart", corrupted_node)
            wait_for_segment_reuse(cluster, corrupted_node)  # Collection has copied damaged payloads by now.
        cluster.wait_until_clean()
        apply_faults(cluster, "kill", first_node, second_node)  # Makes the corrupted node the primary of every group.
        for node in (first_node, second_node):
            cluster.wait_for_node(node, up=False)
        apply_faults(cluster, "restart", first_node)
        recorder.read_all_keys()
        apply_faults(cluster, "restart", second_node)
        read_all_keys_without_each_node(cluster, recorder)
        assert "is now missing" in (cluster.directory / f"node-{corrupted_node}/log").read_text(), "no damage was read"
        assert_no_new_members(cluster)
