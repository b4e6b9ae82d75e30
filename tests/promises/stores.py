"""Reads the stores of a cluster, and brings them to a compressed index, or to the reuse of journal segments."""

import concurrent.futures
import contextlib
import itertools
import os
import re
import tempfile
import threading
from pathlib import Path

from cluster.bulk_client import BulkClient
from cluster.harness import wait_until
from cluster.status_codes import OK

CAPACITY_BYTES = 2**30  # Limits segments to 1 MiB, so that collection starts after 16 MiB of garbage.


def list_segments(cluster, node):
    return sorted((cluster.directory / f"node-{node}/data/segments").glob("*"))


def read_segments(cluster, node):
    return b"".join(path.read_bytes() for path in list_segments(cluster, node))


def find_last_log_entry(content, key_prefix):
    """Returns the offset of the last `key_prefix` in a segment's `content`, apart from the keys in the quarantine."""
    return [match.start() for match in re.finditer(re.escape(key_prefix) + rb"(?!\d*\0[0-9a-f]{32})", content)][-1]


def list_manifests(cluster, node):
    return set(cluster.directory.glob(f"node-{node}/data/index/*.manifest"))


def collect_segments(cluster, node, *payloads):
    """Writes garbage until `node` has moved `payloads`, and removed the segments with their records."""
    paths = [path for path in list_segments(cluster, node) if any(map(path.read_bytes().__contains__, payloads))]

    def are_payloads_moved():
        assert all(client.put_object(b"garbage", bytes(120_000)) == OK for _ in range(10))
        # Garbage collection would always prefer a segment without live bytes.
        assert all(client.put_object(os.urandom(8).hex().encode(), bytes(10_000)) == OK for _ in range(2))
        with contextlib.suppress(FileNotFoundError):
            survivors = b"".join(path.read_bytes() for path in list_segments(cluster, node) if path.name >= "8")
            return all(payload in survivors for payload in payloads)

    def are_segments_removed():
        manifests = list_manifests(cluster, node)
        wait_until(lambda: are_payloads_moved() and list_manifests(cluster, node) - manifests, "the next checkpoint")
        for action in ("stop", "restart"):  # A collected segment stays as a spare until a start.
            cluster.apply_fault(action, f"node:{node}")
        return not any(path.exists() for path in paths)

    with BulkClient(cluster) as client:
        wait_until(are_segments_removed, "garbage collection removes the segments")
    cluster.wait_until_clean()


def read_format_version(cluster, node):
    return (cluster.directory / f"node-{node}/data/identity").read_bytes()[len(b"KASKADE-STORE\n")]


def has_compressed_run(cluster, node):
    """Only an uncompressed block starts with 0."""
    for path in cluster.directory.glob(f"node-{node}/data/index/*.run"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            if file.read(1) not in (b"", b"\0"):
                return True
    return False


def fill_until_compression(cluster, recorder):
    while not all(has_compressed_run(cluster, node) for node in range(3)):
        recorder.create_objects(16, 120_000)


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
