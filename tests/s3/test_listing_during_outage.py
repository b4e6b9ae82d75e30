"""A listing waits for an unavailable group until its timeout."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.status_codes import UNAVAILABLE
from s3.endpoint import Endpoint

LONG_OUTAGE_S = 6


def test_listings_and_delete_bucket_outlast_an_outage(start_cluster):
    cluster = start_cluster(nodes=6, groups=128, s3=True)
    client = Endpoint.from_cluster(cluster).create_client()
    for bucket in ("listed", "deleted"):
        client.create_bucket(Bucket=bucket)
    client.put_object(Bucket="listed", Key="clip", Body=b"x")
    cluster.put_object("native", b"x")
    cluster.wait_until_clean()
    pids = [cluster.get_pid(f"node-{node}") for node in cluster.run_json("locate", "native")["voters"][:2]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        listing = executor.submit(client.list_objects_v2, Bucket="listed")
        deletion = executor.submit(client.delete_bucket, Bucket="deleted")
        command = cluster.start_command("ls", "native", stdout=subprocess.PIPE)
        start_time = time.monotonic()
        expired = cluster.run("ls", "--timeout-s", LONG_OUTAGE_S, check=False)
        waited_s = time.monotonic() - start_time
        time.sleep(max(0, LONG_OUTAGE_S - waited_s))
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        assert (command.communicate()[0].split()[-1:], command.returncode) == ([b"native"], 0)
        assert [entry["Key"] for entry in listing.result()["Contents"]] == ["clip"]
        for response in (listing.result(), deletion.result()):
            assert response["ResponseMetadata"]["RetryAttempts"] == 0
    assert expired.returncode == UNAVAILABLE and waited_s >= LONG_OUTAGE_S
    assert b"is unavailable; its primary is node" in expired.stderr
