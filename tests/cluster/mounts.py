"""File systems of a test's own, in a private mount namespace. A test that may not mount is skipped.

The calling thread enters the namespace and stays in it. Only it, and the threads and processes that it starts later,
see the mounts.
"""

import contextlib
import ctypes
import errno
import functools
import os
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import pytest

from cluster.harness import Cluster

CLONE_NEWNS = 0x20000


@functools.cache
def enter_mount_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        pytest.skip(f"needs a mount namespace: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@contextlib.contextmanager
def mount_file_system(directory: Path, *arguments: object) -> Iterator[Path]:
    """Creates `directory`, and runs `mount ARGUMENTS DIRECTORY`."""
    enter_mount_namespace()
    directory.mkdir(parents=True, exist_ok=True)
    result = subprocess.run(["mount", *map(str, arguments), directory], capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"cannot mount {directory}: {result.stderr}")
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def mount_tmpfs(directory: Path, size_mib: int) -> contextlib.AbstractContextManager[Path]:
    return mount_file_system(directory, "-t", "tmpfs", "-o", f"size={size_mib}m", "none")


@contextlib.contextmanager
def mount_image(directory: Path, size_mib: int, *mkfs_command: str) -> Iterator[Path]:
    directory.parent.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack, tempfile.NamedTemporaryFile(dir=directory.parent) as image:
        image.truncate(size_mib << 20)
        subprocess.run([*mkfs_command, image.name], check=True, capture_output=True)
        stack.enter_context(mount_file_system(directory, "-o", "loop", image.name))
        image.close()  # The loop device keeps the deleted file open.
        yield directory


def mount_ext4(directory: Path, size_mib: int, *mkfs_options: str) -> contextlib.AbstractContextManager[Path]:
    """Mounts an empty ext4 file system with no blocks reserved for root."""
    return mount_image(directory, size_mib, "/sbin/mkfs.ext4", "-q", "-m0", "-b4096", *mkfs_options)


def mount_xfs(directory: Path, size_mib: int) -> contextlib.AbstractContextManager[Path]:
    """Requires: `size_mib` is at least 300, of which the log takes 64."""
    return mount_image(directory, size_mib, "/sbin/mkfs.xfs", "-q")


@contextlib.contextmanager
def freeze_file_system(directory: Path) -> Iterator[None]:
    """Blocks all writes to the ext4 file system that is mounted at `directory`."""
    assert directory.is_mount(), f"{directory} is no mount point"
    subprocess.run(["/sbin/fsfreeze", "--freeze", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["/sbin/fsfreeze", "--unfreeze", directory], check=True)


def fill_file_system(directory: Path) -> Path:
    """Takes all free space of the file system that is mounted at `directory`, and returns the file that holds it."""
    assert directory.is_mount(), f"{directory} is no mount point"
    path = directory / "filler"
    for size in (2**20, 4096):
        try:
            with path.open("ab", buffering=0) as file:
                while True:
                    file.write(bytes(size))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
    return path


@contextlib.contextmanager
def keep_file_systems_full(directories: list[Path], interval_s: float = 0.005) -> Iterator[None]:
    """Fills each of `directories`, and again every `interval_s`."""
    stopped = threading.Event()

    def repeat_fill() -> None:
        while not stopped.wait(interval_s):
            for directory in directories:
                fill_file_system(directory)

    for directory in directories:
        fill_file_system(directory)
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(repeat_fill)
        try:
            yield
        finally:
            stopped.set()
            result.result()


def get_data_directory(cluster: Cluster, node: int) -> Path:
    return cluster.directory / f"node-{node}" / "data"


@contextlib.contextmanager
def create_cluster_on_ext4(sizes_mib: dict[int, int], *mkfs_options: str) -> Iterator[Cluster]:
    """Yields an unstarted cluster, in which each node of `sizes_mib` has an ext4 file system as its data directory."""
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        for node, size_mib in sizes_mib.items():
            stack.enter_context(mount_ext4(get_data_directory(cluster, node), size_mib, *mkfs_options))
        yield cluster
