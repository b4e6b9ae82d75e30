"""P22: a second `trust-disks` completes the records of one that was killed after its epoch."""

import pytest

from cluster.harness import wait_until
from cluster.processes import kill_child
from promises.faults import apply_faults
from s3.endpoint import Endpoint, run_gateway
from s3.test_buckets_after_trust_disks import create_public_object, cut_power, trust_disks


def count_releases(cluster):
    return sum(cluster.read_log(f"monitor-{index}").count("trust-disks in epoch") for index in range(3))


def kill_release_after_its_epoch(cluster):
    """The records take many round trips after that epoch, and each has the network delay."""
    process = cluster.start_command("trust-disks", "--yes")
    try:
        wait_until(lambda: count_releases(cluster) > 0, "the monitors accept the release")
    finally:
        kill_child(process)
    wait_until(lambda: not cluster.run_json("status")["unavailable_group_count"], "the groups serve")
    apply_faults(cluster, "restart", 2)
    cluster.wait_until_clean()


def get_public_object(cluster):
    with run_gateway(cluster) as (endpoint, _):
        return endpoint.send_request("GET", "/clips/clip", {})[0]


@pytest.mark.parametrize("waits_again", [False, pytest.param(True, marks=pytest.mark.long)])
def test_second_command_puts_the_policy_in_force(start_cluster, waits_again):
    cluster = start_cluster(nodes=3, groups=4, s3=True, network_delay_ms=20)
    create_public_object(Endpoint.from_cluster(cluster).create_client())
    cluster.apply_fault("kill", "gateway")
    cut_power(cluster)
    kill_release_after_its_epoch(cluster)
    assert get_public_object(cluster) == 403
    if waits_again:
        cut_power(cluster)
    trust_disks(cluster)
    assert get_public_object(cluster) == 200
