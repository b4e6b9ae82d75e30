"""An interrupted completion on file systems that have no free space."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.mounts import fill_file_system, get_data_directory, mount_tmpfs
from s3.endpoint import Endpoint, get_outcome, run_gateway, start_upload

NODES = range(3)


@pytest.fixture
def cluster(unstarted_cluster):
    with contextlib.ExitStack() as stack:
        for node in NODES:
            stack.enter_context(mount_tmpfs(get_data_directory(unstarted_cluster, node), 256))
        unstarted_cluster.start(nodes=len(NODES), racks=len(NODES), groups=1, s3=True)
        yield unstarted_cluster


def test_interrupted_completion_can_be_aborted(cluster):
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="clip", Body=b"old")
    upload, completion = start_upload(s3, "clips", "clip", [b"part"])
    with run_gateway(cluster, exit_code=-signal.SIGKILL) as (endpoint, pid), ThreadPoolExecutor(1) as pool:
        other = endpoint.create_client()
        other.list_parts(**upload)
        with cluster.suspend_next_write(0) as wait_for_append:
            pool.submit(other.complete_multipart_upload, **completion)
            wait_for_append()
            os.kill(pid, signal.SIGKILL)
    for node in NODES:
        fill_file_system(get_data_directory(cluster, node))
    wait_until(lambda: get_outcome(s3.put_object, Bucket="clips", Key="probe") == "InsufficientStorage", "a 507")
    outcome = get_outcome(s3.abort_multipart_upload, **upload)
    assert_promise(outcome in ("OK", "NoSuchUpload"), outcome)
