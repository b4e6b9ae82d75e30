"""An index server whose store is damaged, deleted or hung gives right pages, or lets clients list directly."""

import os
import re
import shutil
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.harness import wait_until
from cluster.index_servers import assert_contents, put_keys, wait_until_current
from cluster.mounts import freeze_file_system, mount_ext4
from promises.preload import compile_library

RECORD_HEADER_SIZE = 7  # In RocksDB's logs.
MIN_FLUSH_RECORD_SIZE = 50

BAD_SECTOR_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  struct stat file;
  if (fstat(descriptor, &file) == 0 && (file.st_mode & S_ISVTX)) return errno = EIO, -1;
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {
  return pread(descriptor, buffer, size, offset);
}
"""


@pytest.fixture
def cluster(start_cluster):
    """Its server flushes after 2 MiB, and has the store's header in a table file."""
    new_cluster = start_cluster(nodes=3, groups=4, index_servers=1, index_memory_mb=16)
    wait_until_current(new_cluster)
    restart_server(new_cluster)
    return new_cluster


def get_store_directory(cluster):
    return cluster.directory / "index-0/data"


def restart_server(cluster):
    for action in ("stop", "restart"):
        cluster.apply_fault(action, "index:0")
    wait_until_current(cluster)


def put_long_keys(cluster, keys, count):
    new_keys = [os.urandom(900).hex().encode() for _ in range(count)]
    put_keys(cluster, new_keys)
    keys.extend(new_keys)
    wait_until_current(cluster)


def hide_last_flush(manifest_path):
    """Flips a bit in the size of its record, which RocksDB then takes for an unfinished write."""
    data = bytearray(manifest_path.read_bytes())
    offset, flush_offsets = 0, []
    while offset + RECORD_HEADER_SIZE <= len(data):
        (size,) = struct.unpack_from("<H", data, offset + 4)
        if size >= MIN_FLUSH_RECORD_SIZE:
            flush_offsets.append(offset)
        offset += RECORD_HEADER_SIZE + size
    data[flush_offsets[-1] + 5] ^= 0x40
    manifest_path.write_bytes(data)


def test_server_notices_the_loss_of_rows_before_its_cursors(cluster):
    keys = []
    while len(list(get_store_directory(cluster).glob("*.sst"))) < 2:
        put_long_keys(cluster, keys, 200)
    put_long_keys(cluster, keys, 50)
    cluster.apply_fault("stop", "index:0")
    hide_last_flush(next(get_store_directory(cluster).glob("MANIFEST-*")))
    cluster.apply_fault("restart", "index:0")
    wait_until_current(cluster)
    assert_contents(cluster, keys)


def test_power_loss_drops_unsynced_writes_of_the_server(cluster):
    keys = []
    for seed in range(4):
        for _ in range(3):
            put_long_keys(cluster, keys, 20)
        cluster.apply_fault("power-loss", "index:0", seed=seed)
        log_path = max(get_store_directory(cluster).glob("*.log"))
        contents = log_path.read_bytes()
        cluster.apply_fault("stop", "index:0")
        assert log_path.read_bytes() != contents
        cluster.apply_fault("restart", "index:0")
        wait_until_current(cluster)
        assert_contents(cluster, keys)


def test_server_erases_a_store_with_a_bad_sector(cluster, tmp_path, monkeypatch):
    keys = make_keys(20, 8)
    put_keys(cluster, keys)
    cluster.apply_fault("stop", "index:0")
    for path in get_store_directory(cluster).glob("*.sst"):
        path.chmod(0o1644)
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(BAD_SECTOR_SOURCE, tmp_path / "bad_sector.so")))
    cluster.apply_fault("restart", "index:0")
    wait_until_current(cluster)
    assert "erasing the index" in cluster.read_log("index-0")
    assert_contents(cluster, keys)


def test_files_are_deleted_while_the_server_runs(cluster):
    for path in get_store_directory(cluster).iterdir():
        path.unlink()
    keys = []
    for _ in range(8):
        put_long_keys(cluster, keys, 200)
    restart_server(cluster)
    assert_contents(cluster, keys)


def test_clients_list_directly_while_the_disk_of_the_server_hangs(cluster):
    cluster.apply_fault("kill", "index:0")
    with mount_ext4(get_store_directory(cluster), 64) as directory:
        cluster.apply_fault("restart", "index:0")
        wait_until_current(cluster)
        with freeze_file_system(directory), BulkClient(cluster, timeout_s=15) as client:
            assert client.put_object(b"key", b"value") == 0
            with ThreadPoolExecutor(100) as pool:
                assert list(pool.map(lambda _: client.list_keys(), range(400))) == [[b"key"]] * 400
            assert b"its disk hangs" in cluster.run("status", check=False).stdout
        wait_until_current(cluster)
        cluster.apply_fault("kill", "index:0")


def test_rows_of_a_former_cluster_with_other_groups_are_not_listed(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, index_servers=4)
    old_keys = make_keys(500, 8)
    put_keys(cluster, old_keys)
    wait_until_current(cluster)
    assert_contents(cluster, old_keys)
    cluster.stop()
    for path in [*cluster.directory.glob("node-*/data"), *cluster.directory.glob("etcd-*/data")]:
        shutil.rmtree(path)
    for path in cluster.directory.glob("monitor-*/map-backup"):
        path.unlink()
    cluster.config_path.write_text(re.sub(r"group_count = \d+", "group_count = 7", cluster.config_path.read_text()))
    cluster.start(index_servers=4)
    cluster.put_object("new", b"value")
    wait_until(lambda: cluster.run_json("usage")["exact"], "the usage is exact")
    assert_contents(cluster, [b"new"])
