"""P43: `trust-disks` loses no write, so the sweeper still deletes the parts of deleted multipart objects."""

import time

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, wait_for_awaited_nodes
from promises.markers import requires_rounds
from s3.endpoint import MIB, Endpoint, generate_bytes, run_gateway, start_upload

SWEEP_TIMEOUT_S = 20


def count_large_objects(cluster):
    return cluster.run("ls", ".s3/", "--json").stdout.count(f'"size":{MIB}'.encode())


def assert_parts_are_deleted(start_cluster, uses_trust_disks):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    s3.complete_multipart_upload(**start_upload(s3, "clips", "clip", [generate_bytes(MIB)])[1])
    s3.delete_object(Bucket="clips", Key="clip")
    cluster.apply_fault("kill", "gateway")
    cluster.wait_until_clean()
    assert count_large_objects(cluster) == 1
    apply_faults(cluster, "power-loss", 0, 1, 2)
    apply_faults(cluster, "restart", 0, 1)
    wait_for_awaited_nodes(cluster, [2])
    if uses_trust_disks:
        cluster.run("trust-disks", "--yes")
    apply_faults(cluster, "restart", 2)
    cluster.wait_until_clean()
    with run_gateway(cluster, "--sweep-interval-s=1", "--reader-grace-period-s=1"):
        deadline = time.monotonic() + SWEEP_TIMEOUT_S
        wait_until(lambda: count_large_objects(cluster) == 0 or time.monotonic() > deadline, "the sweeps")
    assert_promise(count_large_objects(cluster) == 0, "the part of the deleted object remains")


@requires_rounds
def test_parts_are_deleted_after_a_power_cut(start_cluster):
    assert_parts_are_deleted(start_cluster, uses_trust_disks=False)


@requires_rounds
def test_parts_are_deleted_after_trust_disks(start_cluster):
    assert_parts_are_deleted(start_cluster, uses_trust_disks=True)
