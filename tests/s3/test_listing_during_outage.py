"""A listing waits for an unavailable group until its timeout."""

import os
import re
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations

import pytest

from cluster.harness import wait_until
from cluster.processes import pause_process
from cluster.status_codes import UNAVAILABLE
from promises.faults import apply_faults
from s3.endpoint import Endpoint

LONG_OUTAGE_S = 6


def count_sent_bytes(pid):
    lines = subprocess.run(["ss", "-tinpOH"], capture_output=True, text=True, check=True).stdout.splitlines()
    return sum(int(size) for line in lines if f"pid={pid}," in line for size in re.findall(r"bytes_sent:(\d+)", line))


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
        pause_process(pid)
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


def get_voters(cluster, key):
    return cluster.run_json("locate", key)["voters"]


def find_pair_with_most_index_replicas(cluster):
    """Returns two nodes whose failure leaves a read quorum of the index of buckets, which is 4 of 9 replicas."""
    voter_lists = [sorted(get_voters(cluster, f".s3/i/{replica}")) for replica in range(9)]
    counts = Counter(pair for voters in voter_lists for pair in combinations(voters, 2))
    return next(pair for pair, count in counts.most_common() if count <= 5)


@pytest.mark.parametrize(("hits_index", "request_count"), [(False, 400), (True, 1600)])
def test_answered_list_buckets_leaves_no_listing_running(start_cluster, hits_index, request_count):
    cluster = start_cluster(nodes=9, groups=256, s3=True)
    endpoint = Endpoint.from_cluster(cluster)
    endpoint.create_client().create_bucket(Bucket="clips")
    cluster.wait_until_clean()
    voters = find_pair_with_most_index_replicas(cluster) if hits_index else get_voters(cluster, "key")[:2]
    apply_faults(cluster, "kill", *voters)
    for node in voters:
        cluster.wait_for_node(node, up=False)
    with ThreadPoolExecutor(100) as executor:
        assert set(executor.map(lambda _: endpoint.send_signed("GET", "/", {})[0], range(request_count))) == {200}

    def is_idle():
        first_size = count_sent_bytes(cluster.get_pid("gateway"))
        assert first_size > 0
        time.sleep(1)
        return abs(count_sent_bytes(cluster.get_pid("gateway")) - first_size) < 50_000

    wait_until(is_idle, "the gateway stops sending requests", timeout_s=10)
