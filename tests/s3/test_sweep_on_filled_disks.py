"""The sweeper does not block the deletes of a group while another program keeps the disks full.

The test sends so few deletes that no node gets ENOSPC.
"""

import contextlib
import os
import signal
import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory, keep_file_systems_full, mount_tmpfs
from s3.endpoint import run_gateway

NODES = range(3)
TIMEOUT_S = 8


@pytest.fixture
def cluster(unstarted_cluster):
    with contextlib.ExitStack() as stack:
        for node in NODES:
            stack.enter_context(mount_tmpfs(get_data_directory(unstarted_cluster, node), 128))
        unstarted_cluster.start(nodes=len(NODES), racks=len(NODES), groups=1, s3=True)
        yield unstarted_cluster


def test_delete_succeeds_beside_the_sweeper(cluster):
    options = (f"--request-timeout-s={TIMEOUT_S}", "--sweep-interval-s=2")
    with run_gateway(cluster, *options, exit_code=-signal.SIGKILL) as (endpoint, pid):
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        with BulkClient(cluster, TIMEOUT_S) as client:
            for index in range(30):
                s3.put_object(Bucket="clips", Key=f"clip-{index}", Body=bytes(4096))
                assert client.put_object(b"clip-%d" % index, bytes(4096)) == 0
            cluster.wait_until_clean()
            with keep_file_systems_full([get_data_directory(cluster, node) for node in NODES]):
                time.sleep(6)
                code = client.delete_object(b"clip-1")
                explanation = cluster.run("explain", 0).stdout.decode()
        os.kill(pid, signal.SIGKILL)
    assert not any("cannot write" in cluster.read_log(f"node-{node}") for node in NODES), "a node got ENOSPC"
    assert_promise(code == 0, (code, explanation))
