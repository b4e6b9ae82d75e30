"""The sweeper does not block a group's deletes while another program keeps only its followers' disks full (P12)."""

import contextlib
import os
import signal
import time

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, get_data_directory, keep_file_systems_full
from s3.endpoint import run_gateway

NODES = range(3)


def test_deletes_succeed():
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(create_cluster_on_ext4(dict.fromkeys(NODES, 160)))
        cluster.start(nodes=len(NODES), racks=len(NODES), groups=1, s3=True)
        endpoint, pid = stack.enter_context(run_gateway(cluster, "--sweep-interval-s=1", exit_code=-signal.SIGKILL))
        stack.callback(os.kill, pid, signal.SIGKILL)
        client = stack.enter_context(BulkClient(cluster, 5))
        endpoint.create_client().create_bucket(Bucket="clips")
        keys = [b"clip-%d" % index for index in range(12)]
        assert {client.put_object(key, bytes(4096)) for key in keys} == {0}
        cluster.wait_until_clean()
        primary = cluster.run_json("locate", "key")["primary"]
        directories = [get_data_directory(cluster, node) for node in NODES if node != primary]
        stack.enter_context(keep_file_systems_full(directories, interval_s=0.05))
        codes = []
        for key in keys:
            time.sleep(2)
            codes.append(client.delete_object(key))
            if codes[-1]:
                break
        explanation = cluster.run("explain", 0).stdout.decode()
        has_failed_write = any("cannot write" in cluster.read_log(f"node-{node}") for node in NODES)
    assert_promise(set(codes) == {0} and not has_failed_write, (codes, has_failed_write, explanation))
