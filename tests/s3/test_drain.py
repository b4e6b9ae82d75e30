"""An open download while its group moves to other nodes."""

import time

from botocore.exceptions import BotoCoreError
from urllib3.exceptions import HTTPError

from cluster.known_issues import assert_promise
from s3.endpoint import MIB, Endpoint, generate_bytes


def test_download_of_a_replaced_object_outlives_the_drain_of_its_holders(start_cluster):
    cluster = start_cluster(groups=4, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    target, data = {"Bucket": "clips", "Key": "clip"}, generate_bytes(MIB) * 64  # More than all windows hold.
    s3.create_bucket(Bucket="clips")
    s3.put_object(**target, Body=data)
    voters = cluster.run_json("locate", cluster.run_json("ls", ".s3/o/")["key"])["voters"]
    body = s3.get_object(**target)["Body"]
    received = body.read(MIB)
    s3.put_object(**target, Body=b"newer")
    cluster.run("drain", *(f"node:{node}" for node in voters))
    cluster.wait_until_clean()
    try:
        for _ in range(12):  # Longer than a node keeps a version that nobody reads.
            received += body.read(MIB)
            time.sleep(1)
        received += body.read()
    except (BotoCoreError, HTTPError) as error:
        assert_promise(False, error)
    assert_promise(received == data, len(received))
