"""Aborts, DeleteBucket and the sweeper work on file systems that another program has filled (docs/s3.md)."""

import contextlib
import os
import signal
import time

from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, get_data_directory, keep_file_systems_full
from s3.endpoint import MIB, generate_bytes, get_outcome, list_part_data, run_gateway, start_upload

NODES = range(3)
TIMEOUT_S = 10


def test_parts_are_deleted_on_filled_file_systems():
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(create_cluster_on_ext4(dict.fromkeys(NODES, 160)))
        directories = [get_data_directory(cluster, node) for node in NODES]
        cluster.start(nodes=len(NODES), racks=len(NODES), groups=1, s3=True)
        options = ("--request-timeout-s=8", "--sweep-interval-s=1", "--reader-grace-period-s=1")
        endpoint, pid = stack.enter_context(run_gateway(cluster, *options, exit_code=-signal.SIGKILL))
        stack.callback(os.kill, pid, signal.SIGKILL)
        s3 = endpoint.create_client()
        for name in ("clips", "empty"):
            s3.create_bucket(Bucket=name)
        parts = [generate_bytes(8 * MIB, seed) for seed in range(4)]
        completed, completion = start_upload(s3, "clips", "completed", parts)
        s3.complete_multipart_upload(**completion)
        unfinished, _ = start_upload(s3, "clips", "unfinished", parts)
        prefix = list_part_data(cluster, completed["UploadId"])[0].rpartition("/")[0]
        cluster.wait_until_clean()
        stack.enter_context(keep_file_systems_full(directories, interval_s=0.05))
        time.sleep(3)  # The nodes measure their free space periodically.
        outcomes = {"delete": get_outcome(s3.delete_object, Bucket="clips", Key="completed")}
        deadline = time.monotonic() + TIMEOUT_S
        while cluster.run("ls", prefix, "--timeout-s=3", check=False).stdout and time.monotonic() < deadline:
            time.sleep(0.5)
        listing = cluster.run("ls", prefix, "--timeout-s=3", check=False)
        outcomes["sweep"] = listing.stdout or listing.returncode or "OK"
        outcomes["abort"] = get_outcome(s3.abort_multipart_upload, **unfinished)
        outcomes["delete_bucket"] = get_outcome(s3.delete_bucket, Bucket="empty")
    assert_promise(set(outcomes.values()) == {"OK"}, outcomes)
