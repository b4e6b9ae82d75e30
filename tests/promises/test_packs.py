"""Blobs that share pack files, whose space is reused, through crashes, damage and full disks."""

import contextlib
import os
import time

import pytest

from cluster.harness import wait_until
from cluster.releases import requires_release
from promises.blob_load import ALL_SIZES, MIB, PACKED_SIZES, BlobLoad, draw_size
from promises.faults import (
    apply_faults,
    assert_no_damage_reports,
    assert_no_new_members,
    read_all_keys_without_each_node,
)
from promises.history import Outcome
from promises.markers import requires_rounds
from promises.preload import compile_library
from promises.schedule import CRASH_ACTIONS, FaultSchedule
from promises.stores import read_format_version
from promises.streams import Download
from s3.endpoint import run_gateway

pytestmark = requires_rounds

CAPACITY_BYTES = 128 * MIB  # So small that replaced blobs are removed before their retention ends.
PAGE_SIZE, TABLE_SIZE = 4096, 65536
NO_SPACE_DETAIL = "code 6"

# Saves the bytes that a write to a pack replaces, in node-N/undo-PACK-TIME-OFFSET, until a later sync has ended.
UNDO_LOG_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <glob.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int format_prefix(int descriptor, char* path, char* prefix) {
  char link[64];
  sprintf(link, "/proc/self/fd/%d", descriptor);
  const char* suffix = readlink(link, path, 1000) > 0 ? strstr(path, "/data/blobs/packs/") : NULL;
  return suffix && sprintf(prefix, "%.*s/undo-%s", (int)(suffix - path), path, strrchr(path, '/') + 1);
}
ssize_t pwritev(int descriptor, const struct iovec* vectors, int count, off_t offset) {
  char path[1024] = "", prefix[1100], name[1200];
  if (!format_prefix(descriptor, path, prefix)) return syscall(SYS_pwritev, descriptor, vectors, count, offset, 0);
  size_t size = 0;
  for (int index = 0; index < count; ++index) size += vectors[index].iov_len;
  pthread_mutex_lock(&mutex);
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  sprintf(name, "%s-%012ld%09ld-%ld", prefix, now.tv_sec, now.tv_nsec, offset);
  char* bytes = calloc(size, 1);
  const int input = open(path, O_RDONLY), output = open(name, O_WRONLY | O_CREAT, 0600);
  if (pread(input, bytes, size, offset) < 0 || write(output, bytes, size) != size) abort();
  close(input), close(output), free(bytes);
  const ssize_t result = syscall(SYS_pwritev, descriptor, vectors, count, offset, 0);
  pthread_mutex_unlock(&mutex);
  return result;
}
int fdatasync(int descriptor) {
  char path[1024] = "", prefix[1100];
  if (!format_prefix(descriptor, path, prefix)) return syscall(SYS_fdatasync, descriptor);
  glob_t names = {};
  pthread_mutex_lock(&mutex);
  glob(strcat(prefix, "-*"), 0, NULL, &names);
  pthread_mutex_unlock(&mutex);
  usleep(10000);
  const int result = syscall(SYS_fdatasync, descriptor);
  for (size_t index = 0; index < names.gl_pathc; ++index) unlink(names.gl_pathv[index]);
  globfree(&names);
  return result;
}
"""


@pytest.fixture(autouse=True)
def select_file_system(generator, request):
    if generator.random() < 0.5:
        request.getfixturevalue("disk_directory")


@contextlib.contextmanager
def record_pack_load(record_load, size_range=PACKED_SIZES, **options):
    with record_load(**{"nodes": 3, "capacity_bytes": CAPACITY_BYTES, **options}) as (cluster, recorder):
        recorder.size_weights = {100: 1}
        yield cluster, recorder, BlobLoad(recorder, size_range)


def list_packs(cluster, node):
    return sorted(cluster.directory.glob(f"node-{node}/data/blobs/packs/*"))


def wait_for_reuse(load):
    """A node that has stored more than its capacity has reused space."""
    expected_bytes = load.written_bytes + CAPACITY_BYTES
    wait_until(lambda: load.written_bytes > expected_bytes, f"{CAPACITY_BYTES} more bytes are written")


def revert_unsynced_pages(cluster, node, generator):
    """The test bed's power loss leaves packs alone. Returns the number of unsynced writes."""
    undo_paths = sorted(cluster.directory.glob(f"node-{node}/undo-*"), reverse=True)
    for undo_path in undo_paths:
        _, pack_name, _, offset = undo_path.name.split("-")
        old_bytes, loss_probability = undo_path.read_bytes(), generator.choice((0.02, 0.5, 1))
        undo_path.unlink()
        with contextlib.suppress(FileNotFoundError):
            with (undo_path.parent / "data/blobs/packs" / pack_name).open("r+b") as pack:
                for start in range(0, len(old_bytes), 512):
                    if generator.random() < loss_probability:
                        os.pwrite(pack.fileno(), old_bytes[start:start + 512], int(offset) + start)
    return len(undo_paths)


def test_power_cuts_lose_unsynced_writes_to_reused_packs(record_load, generator, monkeypatch, tmp_path):
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(UNDO_LOG_SOURCE, tmp_path / "undo_log.so")))
    with record_pack_load(record_load) as (cluster, recorder, load):
        unsynced_write_count = cut_count = 0
        with load.run():
            wait_for_reuse(load)
            while cut_count < 3 or unsynced_write_count == 0:
                assert cut_count < 30, "no power cut has met an unsynced write"
                if generator.random() < 0.5:  # A killed process leaves unsynced bytes that its successor can read.
                    node = generator.randrange(3)
                    apply_faults(cluster, "kill", node)
                    apply_faults(cluster, "restart", node)
                recorder.wait_for_writes(generator.choice((20, 100)))
                cluster.apply_fault("power-loss", "all")
                apply_faults(cluster, "stop", 0, 1, 2)
                unsynced_write_count += sum(revert_unsynced_pages(cluster, node, generator) for node in range(3))
                cut_count += 1
                cluster.apply_fault("restart", "all")
        print(f"{cut_count} power cuts met {unsynced_write_count} unsynced writes")
        read_all_keys_without_each_node(cluster, recorder)
        load.assert_no_failures(NO_SPACE_DETAIL)
        assert_no_new_members(cluster)
        assert_no_damage_reports(cluster)


def damage_pack(path, old_content, generator):
    """Changes the file in place, so that descriptors that the node has open see the damage."""
    damage = generator.choice(("old file", "old table", "old pages", "zero table", "flip", "truncate", "unlink"))
    print(f"{time.monotonic():.3f} {damage} {path}")
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as pack:
        size = path.stat().st_size
        if damage == "unlink":
            path.unlink()
        elif damage == "truncate":
            pack.truncate(generator.randrange(size + 1))
        elif damage == "flip":
            for offset in [generator.randrange(limit) for limit in (min(size, 8192), size) * 30 if limit]:
                os.pwrite(pack.fileno(), bytes([os.pread(pack.fileno(), 1, offset)[0] ^ 16]), offset)
        elif damage == "zero table":
            pack.write(bytes(generator.choice((PAGE_SIZE, TABLE_SIZE))))
        else:
            start, end = {"old table": (0, TABLE_SIZE), "old pages": (TABLE_SIZE, None)}.get(damage, (0, None))
            pack.seek(start)
            pack.write(old_content[start:end])


@pytest.mark.parametrize("is_running", [False, True])
def test_packs_of_one_node_are_damaged_or_rolled_back(record_load, generator, is_running):
    """The old bytes of a reused extent are another blob with valid checksums. A stale node then joins a majority."""
    with record_pack_load(record_load) as (cluster, recorder, load):
        stale_node, damaged_node, intact_node = generator.sample(range(3), 3)
        schedule = FaultSchedule(cluster, generator, 3)
        if generator.random() < 0.5:  # With one size, the extents of old and new blobs coincide.
            load.size_range = (256 * 1024,) * 2
        with load.run():
            wait_for_reuse(load)
            for _ in range(3):
                old_contents = {}
                for path in list_packs(cluster, damaged_node):
                    with contextlib.suppress(FileNotFoundError):
                        old_contents[path] = path.read_bytes()
                recorder.wait_for_writes(generator.choice((30, 400)))
                schedule.start_fault(stale_node, "kill")
                recorder.wait_for_writes(generator.choice((5, 50)))
                schedule.start_fault(damaged_node, "pause") if is_running else schedule.crash_node(damaged_node)
                schedule.start_fault(intact_node, generator.choice(("pause", "kill")))
                for path in list_packs(cluster, damaged_node):
                    damage_pack(path, old_contents.get(path, b""), generator)
                schedule.end_fault(damaged_node)
                schedule.end_fault(stale_node)
                time.sleep(generator.choice((0.2, 1.5)))
                schedule.end_all_faults()
                cluster.wait_until_clean()
        recorder.read_all_keys()
        apply_faults(cluster, "kill", damaged_node)
        recorder.read_all_keys()
        apply_faults(cluster, "restart", damaged_node)
        load.assert_no_failures(NO_SPACE_DETAIL)


def test_full_packs_are_emptied_and_refilled_amid_crashes(record_load, generator):
    with record_pack_load(record_load) as (cluster, recorder, load):
        schedule = FaultSchedule(cluster, generator, 3)
        with load.run():
            for size_range in generator.sample((PACKED_SIZES, ALL_SIZES), 2):
                keys = []
                while True:
                    keys.append(f"filler/{next(recorder.serial_numbers)}")
                    reply = recorder.put(recorder.client, keys[-1], draw_size(generator, size_range))
                    if reply.outcome is not Outcome.OK:
                        break
                recorder.unique_keys.extend(keys)
                assert NO_SPACE_DETAIL in reply.detail and len(keys) > 5, (len(keys), reply)
                schedule.run_steps(6, (*CRASH_ACTIONS, "fill-disk", "pause"))
                schedule.end_all_faults()
                recorder.read_all_keys()
                for key in keys[:-1]:
                    assert recorder.delete(recorder.client, key).outcome is Outcome.OK, key
                cluster.wait_until_clean()
        read_all_keys_without_each_node(cluster, recorder)
        load.assert_no_failures(NO_SPACE_DETAIL)
        assert_no_new_members(cluster)
        assert_no_damage_reports(cluster)


@pytest.mark.parametrize("uses_s3", [False, True])
@pytest.mark.parametrize("has_faults", [False, True])
def test_slow_downloads_outlive_the_reuse_of_space(record_load, generator, uses_s3, has_faults):
    """Each object is replaced or deleted after its first byte, and is read for longer than a blob's retention."""
    options = {"capacity_bytes": 4 * CAPACITY_BYTES, "s3": uses_s3}
    with record_pack_load(record_load, **options) as (cluster, recorder, load), contextlib.ExitStack() as stack:
        schedule, downloads, s3 = FaultSchedule(cluster, generator, 3), [], None
        if uses_s3:  # On a loaded machine, the first download is idle for longer than the default stall timeout.
            s3 = stack.enter_context(run_gateway(cluster, "--stall-timeout-s=600"))[0].create_client()
        with load.run():
            for index, size in enumerate((200_000, 700_000, MIB, MIB + 2, 3 * MIB, 11 * MIB + 1, 16 * MIB) * 2):
                recorder.unique_keys.append(key := f"slow/{index}")
                assert recorder.put(recorder.client, key, size).outcome is Outcome.OK
                downloads.append(Download(cluster, recorder, key, recorder.get(recorder.client, key).value, s3))
                stack.callback(downloads[-1].close)
                recorder.put(recorder.client, key, size) if index % 2 else recorder.delete(recorder.client, key)
            end_s = time.monotonic() + 14
            while time.monotonic() < end_s:
                node = generator.randrange(3)
                if has_faults:
                    schedule.start_fault(node, generator.choice(("pause", "isolate", "slow-network", "slow-disk")))
                time.sleep(generator.choice((0.3, 1.5)))
                if has_faults:
                    schedule.end_fault(node)
                for download in downloads:
                    download.advance(1000)
            if has_faults:
                schedule.start_fault(generator.randrange(3), generator.choice(CRASH_ACTIONS))
            replies = [download.finish() for download in downloads]
            schedule.end_all_faults()
        assert [reply for reply in replies if reply.outcome is not Outcome.OK] == []
        assert_no_damage_reports(cluster)


@requires_release
def test_blobs_through_a_rolling_upgrade(record_load, generator, select_release):
    """Old nodes neither forward nor pack, and the upgraded ones have both files and packs of medium size."""
    node_count = generator.choice((3, 4))
    options = {"nodes": node_count, "racks": node_count, "capacity_bytes": 2**30, "size_range": (4096, 4 * MIB)}
    with record_pack_load(record_load, **options) as (cluster, recorder, load):
        schedule = FaultSchedule(cluster, generator, node_count)
        recorder.create_objects(40, 300_000)
        select_release("new")
        with load.run():
            for monitor in range(3):
                for action in ("stop", "restart"):
                    cluster.apply_fault(action, f"monitor:{monitor}")
            for node in generator.sample(range(node_count), node_count):
                schedule.run_steps(6, ("pause", "isolate", "slow-disk"))
                for faulty_node in list(schedule.actions_by_node):
                    schedule.end_fault(faulty_node)
                schedule.crash_node(node)
                recorder.wait_for_writes()
                schedule.end_fault(node)
                recorder.wait_for_writes(100)
            schedule.run_steps(8, CRASH_ACTIONS)
            schedule.end_all_faults()
        read_all_keys_without_each_node(cluster, recorder)
        load.assert_no_failures()
        assert {read_format_version(cluster, node) for node in range(node_count)} == {5}
        assert_no_new_members(cluster)
        assert_no_damage_reports(cluster)
        for path in cluster.directory.glob("*/log"):
            assert "unknown message type" not in path.read_text(), path
