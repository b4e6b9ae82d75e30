"""S3 deletes work while another program keeps the nodes' file systems full."""

import contextlib
import time

from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, get_data_directory, keep_file_systems_full
from s3.endpoint import get_outcome, run_gateway

NODES = range(3)


def test_deletes_succeed_on_filled_file_systems():
    """On ext4 the journal has allocated its next blocks, so these deletes need no free space."""
    keys = [f"clip-{index}" for index in range(10)]
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(create_cluster_on_ext4(dict.fromkeys(NODES, 64)))
        directories = [get_data_directory(cluster, node) for node in NODES]
        cluster.start(nodes=len(NODES), racks=len(NODES), groups=1, s3=True)
        endpoint, _ = stack.enter_context(run_gateway(cluster, "--request-timeout-s=8"))
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        for key in keys:
            s3.put_object(Bucket="clips", Key=key, Body=bytes(4096))
        cluster.wait_until_clean()
        with keep_file_systems_full(directories, interval_s=0.05):
            time.sleep(3)  # The nodes measure their free space periodically.
            for key in keys:
                outcome = get_outcome(s3.delete_object, Bucket="clips", Key=key)
                assert_promise(outcome == "OK", f"{key}: {outcome}")
                time.sleep(0.2)
