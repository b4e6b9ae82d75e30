"""A gateway's cache, or its running request, outlives a quick restore of the site or the restart of a group."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from cluster import restores
from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.processes import pause_process
from promises.faults import apply_faults
from s3.endpoint import Endpoint, get_outcome, run_gateway
from s3.recovery import declare_nodes_lost, enable_versioning, list_voters
from s3.test_bucket_record_rollback import COPY_COUNT, copy_site, restart_site


@pytest.mark.parametrize("lost_change", ["creation", "versioning"])
def test_put_does_not_rely_on_a_change_that_a_restore_has_undone(lost_change):
    with Deployment() as deployment:
        restores.start_three_nodes(deployment, group_count=2)
        deployment.create_s3_key()
        backup_directory = deployment.directory / "backup"
        with run_gateway(deployment) as (endpoint, _):
            s3 = endpoint.create_client()
            if lost_change == "versioning":
                s3.create_bucket(Bucket="clips")
            restart_site(deployment, lambda: copy_site(deployment.directory, backup_directory))
            enable_versioning(s3, "clips") if lost_change == "versioning" else s3.create_bucket(Bucket="clips")
            s3.put_object(Bucket="clips", Key="lost", Body=b"")
            restart_site(deployment, lambda: copy_site(backup_directory, deployment.directory))
            if lost_change == "versioning":
                try:
                    assert "VersionId" not in s3.put_object(Bucket="clips", Key="first", Body=b"")
                except ClientError as error:
                    assert error.response["Error"]["Code"] == "InternalError"
                assert "VersionId" not in s3.put_object(Bucket="clips", Key="second", Body=b"")
            else:
                outcome = get_outcome(s3.put_object, Bucket="clips", Key="clip", Body=b"")
                assert outcome in ("InternalError", "NoSuchBucket")
                assert get_outcome(s3.put_object, Bucket="clips", Key="clip", Body=b"") == "NoSuchBucket"


@pytest.mark.long
def test_enabling_outlives_a_rollback_before_its_markers(start_cluster):
    cluster = start_cluster(nodes=9, groups=24, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    cluster.wait_until_clean()
    stale_node, *lost_nodes = list_voters(cluster, ".s3/b/clips")
    apply_faults(cluster, "stop", stale_node)
    settings = cluster.config_path.read_text()
    cluster.config_path.write_text(settings.split("[injection]")[0] + "\n[injection]\nnetwork_delay_ms = 600\n")
    primary_records = set()

    def is_enabling_committed():
        """The record changes twice."""
        primary_records.add(cluster.run("head", ".s3/b/clips").stdout)
        return len(primary_records) == 3

    def read_states():
        return {s3.get_bucket_versioning(Bucket="clips").get("Status") for _ in range(3 * COPY_COUNT)}

    with run_gateway(cluster) as (endpoint, pid), ThreadPoolExecutor(1) as pool:
        slow_s3 = endpoint.create_client()
        slow_s3.list_buckets()
        cluster.config_path.write_text(settings)
        is_enabling_committed()
        enabling = pool.submit(enable_versioning, slow_s3, "clips")
        wait_until(is_enabling_committed, "the primary record has the enabling")
        pause_process(pid)
        try:
            declare_nodes_lost(cluster, lost_nodes, stale_node)
            wait_until(lambda: cluster.run("ls", ".s3/", check=False).returncode == 0, "all groups serve")
            assert read_states() == {None}, "a marker was written before the pause"
        finally:
            os.kill(pid, signal.SIGCONT)
        if enabling.exception():
            enable_versioning(s3, "clips")
    assert read_states() == {"Enabled"}


@pytest.mark.parametrize("has_earlier_bucket", [False, True])
def test_get_reads_the_bucket_that_a_restore_has_left(has_earlier_bucket):
    with Deployment() as deployment:
        restores.start_three_nodes(deployment, group_count=2)
        deployment.create_s3_key()
        backup_directory = deployment.directory / "backup"
        with run_gateway(deployment) as (endpoint, _):
            s3 = endpoint.create_client()
            if has_earlier_bucket:
                s3.create_bucket(Bucket="clips")
                s3.put_object(Bucket="clips", Key="clip", Body=b"")
            restart_site(deployment, lambda: copy_site(deployment.directory, backup_directory))
            if has_earlier_bucket:
                s3.delete_object(Bucket="clips", Key="clip")
                s3.delete_bucket(Bucket="clips")
            s3.create_bucket(Bucket="clips")
            s3.put_object(Bucket="clips", Key="lost", Body=b"")
            restart_site(deployment, lambda: copy_site(backup_directory, deployment.directory))
            outcome = get_outcome(s3.get_object, Bucket="clips", Key="clip")
            assert outcome == ("OK" if has_earlier_bucket else "NoSuchBucket")
