"""Records the archives that test_stored_testbeds.py opens.

Run `python3 -m cluster.record_testbeds [NAME...]` in tests/, with KASKADE_BINARY naming the program of release 0244dab,
and the client library of 34df209 in its place beside it.
"""

import contextlib
import functools
import random
import shutil
import sys
import time
from typing import Callable

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import fill_cluster
from cluster.harness import Cluster
from cluster.mounts import create_cluster_on_ext4, get_data_directory, mount_tmpfs
from cluster.status_codes import OK
from cluster.stored_testbeds import (
    CAPACITY_BYTES,
    EXT4_SIZES_MIB,
    FORKED_KEYS,
    MOVED_VALUE,
    SURVIVOR_TMPFS_MIB,
    archive_testbed,
    make_value,
)
from promises.stores import CAPACITY_BYTES as SEGMENT_LIMITING_CAPACITY_BYTES
from promises.stores import collect_segments, read_format_version
from s3.endpoint import Endpoint, run_gateway, start_upload
from s3.stored_uploads import NO_SWEEP, write_uploads

SETTLE_TIME_S = 5  # For the next checkpoint, map backup and notice of a commit.


def put_values(cluster: Cluster, keys: list[bytes], size: int) -> None:
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, make_value(key, size)), keys)) == {OK}


def record_full_file_systems(name: str) -> None:
    with create_cluster_on_ext4(EXT4_SIZES_MIB) as cluster:
        cluster.start(nodes=3, groups=4)
        with BulkClient(cluster) as client:
            fill_cluster(client, key_size=200)
        cluster.stop()
        archive_testbed(cluster, name)


def record_full_stores(name: str) -> None:
    with Cluster() as cluster:
        cluster.start(nodes=3, groups=4, capacity_bytes=CAPACITY_BYTES)
        with BulkClient(cluster) as client:
            fill_cluster(client, key_size=1000)
        cluster.stop()
        archive_testbed(cluster, name)


def record_survivors(name: str, payload_size: int) -> None:
    """The metadata repeats at a distance that xz finds, but the compression of an index block does not."""
    metadata = [random.randbytes(8000) for _ in range(64)]
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        for node in range(3):
            stack.enter_context(mount_tmpfs(get_data_directory(cluster, node), SURVIVOR_TMPFS_MIB))
        cluster.start(nodes=3, racks=3, groups=4)
        with BulkClient(cluster) as client:
            results = run_requests(
                lambda key: client.put_object(key, random.randbytes(payload_size), random.choice(metadata)),
                make_keys(4000, 16),
                thread_count=2,
            )
        assert set(results) == {OK}
        time.sleep(SETTLE_TIME_S)
        cluster.stop()
        archive_testbed(cluster, name)


def record_moved_payload(name: str) -> None:
    """Node 0 has the payload of "key" only in a survivor segment, and its record only in the index."""
    with Cluster() as cluster:
        cluster.start(nodes=3, groups=1, capacity_bytes=SEGMENT_LIMITING_CAPACITY_BYTES)
        cluster.put_object("key", MOVED_VALUE)
        cluster.wait_until_clean()
        collect_segments(cluster, 0, MOVED_VALUE)
        cluster.stop()
        archive_testbed(cluster, name)


def record_power_cut(name: str) -> None:
    """Stores of format 3 lose power directly after deletes."""
    with Cluster() as cluster:
        cluster.start(nodes=3, groups=12, capacity_bytes=64 << 20)
        large_keys = [key + b"." * 2000 for key in make_keys(390, 16)]
        put_values(cluster, large_keys, 120_000)
        put_values(cluster, [b"s" + key + b"." * 2000 for key in make_keys(500, 16)], 100)
        assert {read_format_version(cluster, node) for node in range(3)} == {3}
        with BulkClient(cluster) as client:
            assert set(run_requests(client.delete_object, large_keys[:30])) == {OK}
        cluster.apply_fault("power-loss", "all")
        cluster.stop(kill=True)
        archive_testbed(cluster, name)


def record_s3_deletions(name: str) -> None:
    """Has the object clips/playlist, and the parts of an upload whose bucket was deleted."""
    with Cluster() as cluster:
        cluster.start(nodes=3, groups=24, s3=True)
        s3 = Endpoint.from_cluster(cluster).create_client()
        for bucket in ("clips", "deleted"):
            s3.create_bucket(Bucket=bucket)
        s3.put_object(Bucket="clips", Key="playlist", Body=b"first")
        start_upload(s3, "deleted", "clip", [b"part"])
        s3.delete_bucket(Bucket="deleted")
        assert b"/d" in cluster.run("ls", ".s3/m/").stdout
        cluster.stop()
        archive_testbed(cluster, name)


def record_s3_uploads(name: str) -> None:
    with Cluster() as cluster:
        cluster.start(nodes=3, groups=1, s3=True)
        with run_gateway(cluster, NO_SWEEP) as (endpoint, _):
            write_uploads(cluster, endpoint.create_client())
        cluster.stop()
        archive_testbed(cluster, name)


def record_fork(name: str, filler_count: int, overwrites_fillers: bool = False) -> None:
    """All but node 1 return to a time before the puts of b"second", and continue without that node."""
    with Cluster() as cluster:

        def put_forked_keys(value: bytes) -> None:
            for key in FORKED_KEYS:
                cluster.put_object(key, value)

        cluster.start(nodes=3, groups=1)
        put_forked_keys(b"first")
        time.sleep(SETTLE_TIME_S)
        backup = cluster.directory / "backup"
        cluster.apply_fault("pause", "all")
        restored_paths = [
            path.relative_to(cluster.directory)
            for pattern in ("etcd-*/data", "monitor-*", "node-[02]/data")
            for path in cluster.directory.glob(pattern)
        ]
        for path in restored_paths:
            shutil.copytree(cluster.directory / path, backup / path)
        cluster.apply_fault("resume", "all")
        for _ in range(3):
            put_forked_keys(b"second")
        time.sleep(SETTLE_TIME_S)
        cluster.apply_fault("kill", "all")
        for path in restored_paths:
            shutil.rmtree(cluster.directory / path)
            shutil.move(backup / path, cluster.directory / path)
        shutil.rmtree(backup)
        for target in ("monitor:0", "monitor:1", "monitor:2", "node:0", "node:2"):
            cluster.apply_fault("restart", target)
        cluster.wait_for_node(1, up=False)
        if overwrites_fillers:
            put_values(cluster, [b"hot"] * 100, 1000)
        else:
            put_forked_keys(b"the third")
        put_values(cluster, make_keys(filler_count, 20), 500)
        cluster.stop()
        archive_testbed(cluster, name)


RECORDERS: dict[str, Callable[[str], None]] = {
    "full-file-systems": record_full_file_systems,
    "full-stores": record_full_stores,
    "survivors-0": functools.partial(record_survivors, payload_size=0),
    "survivors-16": functools.partial(record_survivors, payload_size=16),
    "moved-payload": record_moved_payload,
    "power-cut": record_power_cut,
    "s3-deletions": record_s3_deletions,
    "s3-uploads": record_s3_uploads,
    "fork-5000": functools.partial(record_fork, filler_count=5000),
    "fork-25000": functools.partial(record_fork, filler_count=25_000),
    "fork-overwritten": functools.partial(record_fork, filler_count=25_000, overwrites_fillers=True),
}

if __name__ == "__main__":
    for archive_name in sys.argv[1:] or RECORDERS:
        RECORDERS[archive_name](archive_name)
