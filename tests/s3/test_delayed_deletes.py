"""A delete whose permission ends between its check and its write."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.harness import wait_until
from cluster.processes import pause_process
from s3.endpoint import Endpoint, add_key, count_routed_records, get_outcome, run_gateway
from s3.test_lifecycle import SHORT_DAYS, list_keys
from s3.test_lifecycle_changes import put_rules
from s3.test_versioning import enable_versioning, read_object


@contextlib.contextmanager
def pause_gateway(pid):
    pause_process(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def test_scoped_key_cannot_destroy_a_version_with_a_delete_from_before_versioning(start_cluster):
    cluster = start_cluster(nodes=3, groups=2, s3=True, network_delay_ms=20)
    s3 = Endpoint.from_cluster(cluster).create_client()
    pause_delays_s = {"clips-0": 0.05, "clips-1": 0.08, "clips-2": 0.11}  # Among the round trips of the delete.
    key = add_key(cluster, *(f"--bucket={bucket}" for bucket in pause_delays_s))
    with ThreadPoolExecutor(1) as pool, run_gateway(cluster) as (endpoint, pid):
        scoped = Endpoint(endpoint.url, *key).create_client()
        for bucket, pause_delay_s in pause_delays_s.items():
            name = {"Bucket": bucket, "Key": "clip"}
            s3.create_bucket(Bucket=bucket)
            scoped.put_object(**name, Body=b"original")
            deletion = pool.submit(get_outcome, scoped.delete_object, **name, VersionId="null")
            time.sleep(pause_delay_s)
            with pause_gateway(pid):
                enable_versioning(s3, bucket)
                s3.put_object(**name, Body=b"mistake")
                was_preserved = get_outcome(s3.head_object, **name, VersionId="null") != "404"
            outcome = deletion.result()
            if was_preserved:
                assert read_object(s3, bucket, "clip", VersionId="null") == b"original"
                assert outcome == "AccessDenied"


def test_scoped_key_deletes_the_version_null_of_an_unversioned_bucket(s3_cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="clip", Body=b"original")
    key = add_key(s3_cluster, "--bucket", bucket)
    with run_gateway(s3_cluster) as (endpoint, _):
        scoped = Endpoint(endpoint.url, *key).create_client()
        scoped.delete_object(Bucket=bucket, Key="clip", VersionId="1" * 32)
        assert list_keys(s3, bucket) == ["clip"]
        scoped.delete_object(Bucket=bucket, Key="clip", VersionId="null")
        assert list_keys(s3, bucket) == []


def test_paused_gateway_deletes_nothing_for_a_rule_that_was_deleted_meanwhile(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True, sync_delay_ms=8)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    keys = [f"clip-{index}" for index in range(2000)]
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda key: s3.put_object(Bucket="clips", Key=key, Body=b"clip"), keys))
    enable_versioning(s3, "clips")
    put_rules(s3, clip=1)
    with run_gateway(cluster, *SHORT_DAYS, "--lifecycle-rate=1000") as (_, pid):
        wait_until(lambda: count_routed_records(cluster, "m"), "the first delete marker")
        with pause_gateway(pid):
            s3.delete_bucket_lifecycle(Bucket="clips")
            marker_count = count_routed_records(cluster, "m")
        assert marker_count < len(keys)
        s3.put_object(Bucket="clips", Key="probe", Body=b"")
        put_rules(s3, probe=1)
        wait_until(lambda: get_outcome(s3.head_object, Bucket="clips", Key="probe") == "404", "the expiry of the probe")
        assert count_routed_records(cluster, "m") == marker_count + 1
