"""Stopped local clusters that release 0244dab stored. record_testbeds.py says how each was made."""

import contextlib
import lzma
import tarfile
from pathlib import Path
from typing import Iterator

from cluster.harness import Cluster
from cluster.namespaces import enter_network_namespace
from cluster.stored_clusters import get_archive_path

CAPACITY_BYTES = 32_000_000  # Of each node in "full-stores".
EXT4_SIZES_MIB = {node: 48 for node in range(3)}  # Of "full-file-systems".
FORKED_KEYS = [f"key-{index}" for index in range(8)]
MOVED_VALUE = bytes(range(256)) * 16  # Of "key" in "moved-payload".
SURVIVOR_TMPFS_MIB = 128  # Of each node in "survivors-*".


def make_value(key: bytes, size: int) -> bytes:
    """Returns the value of `key` in "power-cut"."""
    return (key[:16] * size)[:size]


@contextlib.contextmanager
def restore_testbed(cluster: Cluster, name: str) -> Iterator[None]:
    """Fills the directory of the unstarted `cluster`. etcd stores its address, so it runs in a private network."""
    with enter_network_namespace():
        with tarfile.open(get_archive_path(name)) as archive:
            archive.extractall(cluster.directory)
        try:
            yield
        finally:
            cluster.stop(kill=True)


def archive_testbed(cluster: Cluster, name: str) -> None:
    """Requires: no process of `cluster` runs."""
    for path in cluster.directory.glob("etcd-*/data/member/wal/*.wal"):
        content = path.read_bytes()
        path.write_bytes(content[: len(content.rstrip(b"\0")) + 4096])  # etcd preallocates 64 MB.
    for path in cluster.directory.glob("*/pid"):
        path.with_name("created-by-testbed").touch()
    omitted_patterns = ("*/pid", "*/identity", "*/log", "*/faults", "etcd-*/data/member/wal/*.tmp")
    omitted_paths = {path for pattern in omitted_patterns for path in cluster.directory.glob(pattern)}

    def get_sort_key(path: Path) -> tuple[str, Path]:
        return path.name, path  # The copies of a file are neighbours, which lets xz store them once.

    with lzma.open(get_archive_path(name), "wb", preset=9) as file, tarfile.open(fileobj=file, mode="w") as archive:
        for path in sorted(set(cluster.directory.rglob("*")) - omitted_paths, key=get_sort_key):
            archive.add(path, path.relative_to(cluster.directory), recursive=False)
