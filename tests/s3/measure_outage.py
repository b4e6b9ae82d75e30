"""Measures the share of S3 requests that wait while two nodes are down.

Usage, in tests/: python3 -m s3.measure_outage NODES RACKS GROUPS KEYS
"""

import contextlib
import http.client
import itertools
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Optional

from cluster.harness import Cluster
from cluster.processes import pause_process
from s3.endpoint import Endpoint, run_gateway

BUCKET = "clips"
EXPECTED_STATUSES = {"GET": 200, "HEAD": 200, "PUT": 200, "DELETE": 204}


@dataclass
class Outage:
    """The keys of BUCKET, and those whose own group is unavailable."""

    keys: list[str]
    unavailable_keys: set[str]


def send_request(endpoint: Endpoint, method: str, target: str, timeout_s: float) -> Optional[int]:
    """Returns the status, or None if the request waits for `timeout_s`."""
    headers = endpoint.sign_request(method, target, {})[0]
    with contextlib.closing(http.client.HTTPConnection(*endpoint.get_address(), timeout=timeout_s)) as connection:
        connection.request(method, target, b"data" if method == "PUT" else None, headers)
        try:
            return connection.getresponse().status
        except TimeoutError:
            return None


def send_requests(endpoint: Endpoint, method: str, keys: list[str], timeout_s: float) -> dict[str, Optional[int]]:
    with ThreadPoolExecutor(32) as executor:
        statuses = executor.map(lambda key: send_request(endpoint, method, f"/{BUCKET}/{key}", timeout_s), keys)
        return dict(zip(keys, statuses))


def start_outage(cluster: Cluster, key_count: int) -> Outage:
    """Fills BUCKET, and kills the two voters of its primary record's group that share the most keys."""
    endpoint = Endpoint.from_cluster(cluster)
    endpoint.create_client().create_bucket(Bucket=BUCKET)
    keys = [f"clip-{index}" for index in range(key_count)]
    assert set(send_requests(endpoint, "PUT", keys, 60).values()) == {200}
    cluster.wait_until_clean()
    native_keys = cluster.run("ls", ".s3/o/").stdout.decode().split()
    with ThreadPoolExecutor(4) as executor:
        voters = list(executor.map(lambda key: set(cluster.run_json("locate", key)["voters"]), native_keys))
    bucket_voters: list[int] = cluster.run_json("locate", f".s3/b/{BUCKET}")["voters"]
    pairs = [set(pair) for pair in itertools.combinations(bucket_voters, 2)]
    killed_nodes = max(pairs, key=lambda pair: sum(pair <= nodes for nodes in voters))
    unavailable_keys = {key.split("/")[-1] for key, nodes in zip(native_keys, voters) if killed_nodes <= nodes}
    # Both stop before either is missed, so that no group replaces the first.
    pids = [cluster.get_pid(f"node-{node}") for node in killed_nodes]
    for pid in pids:
        pause_process(pid)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for node in killed_nodes:
        cluster.wait_for_node(node, up=False)
    return Outage(keys, unavailable_keys)


def main() -> None:
    node_count, rack_count, group_count, key_count = map(int, sys.argv[1:])
    with Cluster() as cluster:
        cluster.start(nodes=node_count, racks=rack_count, groups=group_count, s3=True)
        outage = start_outage(cluster, key_count)
        status_lines = cluster.run("status", check=False).stdout.decode().splitlines()
        print(*(line for line in status_lines if line.startswith("groups")))
        print(f"keys in unavailable groups: {len(outage.unavailable_keys)} of {key_count}")
        with run_gateway(cluster, exit_code=-signal.SIGKILL) as (new_endpoint, pid):
            print("ListBuckets:", send_request(new_endpoint, "GET", "/", 2))
            for method in EXPECTED_STATUSES:
                for name, endpoint in (("running", Endpoint.from_cluster(cluster)), ("new", new_endpoint)):
                    statuses = list(send_requests(endpoint, method, outage.keys, 1).values())
                    assert set(statuses) <= {EXPECTED_STATUSES[method], None}
                    print(f"{method} on a {name} gateway: {statuses.count(None)} wait for 1 s")
            os.kill(pid, signal.SIGKILL)


if __name__ == "__main__":
    main()
