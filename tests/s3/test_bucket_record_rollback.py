"""A bucket's record or policy returns to an earlier state, by `declare-lost` or a restore of the whole site."""

import itertools
import shutil
import signal
import time

from cluster import restores
from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from promises.faults import apply_faults
from s3.endpoint import Endpoint, format_public_policy, get_outcome, run_gateway
from s3.recovery import declare_nodes_lost, enable_versioning, list_voters, lose_writes, read_object

COPY_COUNT = 8
BUCKET_CACHE_AGE_S = 10


def test_versioning_survives_the_rollback_of_the_primary_record_and_of_some_copies(start_cluster):
    cluster = start_cluster(nodes=9, groups=24, s3=True)
    cluster.wait_until_clean()
    for bucket in map("masters-{}".format, itertools.count()):
        stale_node, *lost_nodes = list_voters(cluster, f".s3/b/{bucket}")
        copy_voters = [set(list_voters(cluster, f".s3/c/{bucket}/{copy}")) for copy in range(COPY_COUNT)]
        if 1 <= sum(voters == {stale_node, *lost_nodes} for voters in copy_voters) <= 3:
            break
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket=bucket)
    cluster.wait_until_clean()
    apply_faults(cluster, "stop", stale_node)
    enable_versioning(s3, bucket)
    declare_nodes_lost(cluster, lost_nodes, stale_node)
    wait_until(lambda: cluster.run("ls", ".s3/", check=False).returncode == 0, "all groups serve")
    states = {s3.get_bucket_versioning(Bucket=bucket).get("Status") for _ in range(10 * COPY_COUNT)}
    assert states == {"Enabled"}


def test_idle_gateway_keeps_a_version_in_a_group_that_has_restarted_without_the_fence(start_cluster):
    cluster = start_cluster(nodes=9, groups=24, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="clip", Body=b"first")
    cluster.wait_until_clean()
    stale_node, *lost_nodes = list_voters(cluster, "s3://clips/clip")
    apply_faults(cluster, "stop", stale_node)
    with run_gateway(cluster) as (endpoint, _):
        other_s3 = endpoint.create_client()
        other_s3.head_bucket(Bucket="clips")  # Caches the record without versioning.
        enable_versioning(s3, "clips")
        declare_nodes_lost(cluster, lost_nodes, stale_node)
        wait_until(lambda: read_object(s3, "clips", "clip") == b"first", "the group serves")
        other_s3.put_object(Bucket="clips", Key="clip", Body=b"second")
    assert read_object(s3, "clips", "clip", VersionId="null") == b"first"


def test_policy_whose_replicas_all_roll_back_is_not_in_force_until_it_is_put_again(start_cluster):
    cluster = start_cluster(nodes=3, groups=2, s3=True)
    endpoint = Endpoint.from_cluster(cluster)
    s3 = endpoint.create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="clip", Body=b"private")
    policy = format_public_policy("clips", "*")
    s3.put_bucket_policy(Bucket="clips", Policy=policy)
    with lose_writes(cluster):
        s3.delete_bucket_policy(Bucket="clips")
    wait_until(lambda: cluster.run("ls", ".s3/", check=False).returncode == 0, "all groups serve")
    status, body = endpoint.send_signed("GET", "/clips?policy=", {})
    assert status == 404 and b"Put it again" in body, body
    assert endpoint.send_request("GET", "/clips/clip", {})[0] == 403
    s3.put_bucket_policy(Bucket="clips", Policy=policy)
    assert endpoint.send_request("GET", "/clips/clip", {}) == (200, b"private")


def restart_site(deployment, change_disks):
    deployment.stop_processes(*(f"node-{node}" for node in range(3)))
    deployment.stop_processes(*MONITORS, "etcd", signal_number=signal.SIGKILL)
    change_disks()
    deployment.start_etcd()
    deployment.start_monitors()
    restores.start_nodes(deployment, range(3))
    deployment.wait_until_clean()


def copy_site(source_directory, target_directory):
    for name in ("etcd/data", "data-0", "data-1", "data-2"):
        shutil.rmtree(target_directory / name, ignore_errors=True)
        shutil.copytree(source_directory / name, target_directory / name)
    for path in source_directory.glob("monitor-*.map"):
        shutil.copy(path, target_directory)


def test_gateway_that_runs_through_a_restore_of_the_site_obeys_a_later_enabling():
    with Deployment() as deployment:
        restores.start_three_nodes(deployment, group_count=2)
        deployment.create_s3_key()
        backup_directory = deployment.directory / "backup"
        with run_gateway(deployment) as (endpoint, _):
            s3 = endpoint.create_client()
            s3.create_bucket(Bucket="clips")
            restart_site(deployment, lambda: copy_site(deployment.directory, backup_directory))
            enable_versioning(s3, "clips")
            s3.put_object(Bucket="clips", Key="lost", Body=b"")
            cache_expiry_time = time.monotonic() + BUCKET_CACHE_AGE_S
            restart_site(deployment, lambda: copy_site(backup_directory, deployment.directory))
            time.sleep(max(0, cache_expiry_time - time.monotonic()))
            assert get_outcome(s3.head_object, Bucket="clips", Key="lost") == "404"
            with run_gateway(deployment) as (other_endpoint, _):
                s3.put_object(Bucket="clips", Key="clip", Body=b"first")
                enable_versioning(other_endpoint.create_client(), "clips")
            s3.put_object(Bucket="clips", Key="clip", Body=b"second")
            assert len(s3.list_object_versions(Bucket="clips")["Versions"]) == 2
