"""`declare-lost` may bring back a record of a deleted bucket. The bucket that has replaced it must survive."""

import collections
import itertools

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint, run_gateway

BUCKET = "clips"
NODES = range(4)
TARGETS = [f"/{BUCKET}/clip-{index}" for index in range(32)]


def create_bucket(cluster, endpoint):
    """Returns the ID of the new, empty BUCKET."""
    assert endpoint.send_signed("PUT", f"/{BUCKET}", {})[0] == 200
    assert endpoint.send_signed("PUT", f"/{BUCKET}/probe", {}, b"data")[0] == 200
    bucket_id = cluster.run("ls", ".s3/o/").stdout.decode().split("/")[3]
    assert endpoint.send_signed("DELETE", f"/{BUCKET}/probe", {})[0] == 204
    return bucket_id


def restart_from_survivor(cluster, voters, change_bucket):
    """Calls `change_bucket`, and destroys all `voters` but the first, which has missed the change."""
    cluster.wait_until_clean()
    survivor, *destroyed = (f"node:{node}" for node in voters)
    cluster.apply_fault("stop", survivor)
    change_bucket()
    wait_until(lambda: cluster.run("ls", ".s3/d/").stdout, "the tombstone")
    cluster.apply_fault("kill", "gateway")
    for action, target in itertools.product(("kill", "wipe"), destroyed):
        cluster.apply_fault(action, target)
    cluster.apply_fault("restart", survivor)
    wait_until(lambda: cluster.run("declare-lost", *destroyed, "--yes", check=False).returncode == 0, "declare-lost")
    for target in destroyed:
        cluster.apply_fault("restart", target)
    cluster.wait_until_clean()


def run_sweep(cluster):
    """Waits for the end of one whole pass: each pass writes the sweeper's record at least twice."""
    versions = set()
    with run_gateway(cluster, "--sweep-interval-s=1"):
        wait_until(lambda: versions.add(cluster.run_json("head", ".s3/sweep")["version"]) or len(versions) > 6, "sweep")


def test_recreated_bucket_outlives_the_return_of_the_former_primary_record(start_cluster):
    """The groups of the primary record and of the tombstone restart from one voter. Copies and objects are intact."""
    cluster = start_cluster(nodes=len(NODES), racks=len(NODES), groups=16, s3=True)
    endpoint = Endpoint.from_cluster(cluster)

    def locate_voters(key):
        return sorted(cluster.run_json("locate", key)["voters"])

    cluster.wait_until_clean()
    voters = locate_voters(f".s3/b/{BUCKET}")
    assert any(locate_voters(f".s3/c/{BUCKET}/{copy}") != voters for copy in range(8))
    while locate_voters(f".s3/d/{BUCKET}/{create_bucket(cluster, endpoint)}") != voters:
        assert endpoint.send_signed("DELETE", f"/{BUCKET}", {})[0] == 204
    intact_targets = []

    def recreate_and_fill_bucket():
        assert endpoint.send_signed("DELETE", f"/{BUCKET}", {})[0] == 204
        assert endpoint.send_signed("PUT", f"/{BUCKET}", {})[0] == 200
        assert {endpoint.send_signed("PUT", target, {}, b"data")[0] for target in TARGETS} == {200}
        native_keys = cluster.run("ls", ".s3/o/").stdout.decode().split()
        intact_targets.extend(f"/{BUCKET}/{key.split('/')[-1]}" for key in native_keys if locate_voters(key) != voters)

    restart_from_survivor(cluster, voters, recreate_and_fill_bucket)
    run_sweep(cluster)
    with run_gateway(cluster) as (endpoint, _):
        statuses = collections.Counter(endpoint.send_signed("GET", target, {})[0] for target in intact_targets)
    assert_promise(set(statuses) == {200}, statuses)
