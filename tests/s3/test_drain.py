"""An open download of a replaced object, while its group moves or its gateway pauses."""

import os
import signal
import time

from botocore.exceptions import BotoCoreError
from urllib3.exceptions import HTTPError

from cluster.known_issues import assert_promise
from cluster.processes import pause_process
from s3.endpoint import MIB, Endpoint, generate_bytes


def check_download(cluster, interrupt):
    """Starts a download, replaces its object, calls `interrupt`, and reads the rest slowly."""
    s3 = Endpoint.from_cluster(cluster).create_client()
    target, data = {"Bucket": "clips", "Key": "clip"}, generate_bytes(MIB) * 64  # More than all windows hold.
    s3.create_bucket(Bucket="clips")
    s3.put_object(**target, Body=data)
    body = s3.get_object(**target)["Body"]
    received = body.read(MIB)
    s3.put_object(**target, Body=b"newer")
    interrupt()
    try:
        for _ in range(12):  # Longer than a node keeps a version that nobody reads.
            received += body.read(MIB)
            time.sleep(1)
        received += body.read()
    except (BotoCoreError, HTTPError) as error:
        assert_promise(False, error)
    assert_promise(received == data, len(received))


def test_download_of_a_replaced_object_outlives_the_drain_of_its_holders(start_cluster):
    cluster = start_cluster(groups=4, s3=True)

    def drain_holders():
        voters = cluster.run_json("locate", cluster.run_json("ls", ".s3/o/")["key"])["voters"]
        cluster.run("drain", *(f"node:{node}" for node in voters))
        cluster.wait_until_clean()

    check_download(cluster, drain_holders)


def test_download_of_a_replaced_object_outlives_a_pause_of_its_gateway(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, s3=True)

    def pause_gateway():
        pause_process(cluster.get_pid("gateway"))
        time.sleep(23)
        os.kill(cluster.get_pid("gateway"), signal.SIGCONT)

    check_download(cluster, pause_gateway)
