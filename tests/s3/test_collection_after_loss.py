"""Collection and expiry after `declare-lost` has shortened the logs of some groups below the gateways' cursors."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import wait_until
from promises.faults import apply_faults
from s3.endpoint import Endpoint, count_routed_records, get_outcome, list_part_data, run_gateway, start_upload
from s3.test_lifecycle import SHORT_DAYS, list_keys, make_rule

EXPIRY_AGE_S = 8
MAX_RESTARTED_REPLICA_COUNT = 5  # Of the 9 replicas of the rules. With more, the owner must put them again.


def write_objects(s3, prefix):
    """Returns the IDs of the uploads by their keys."""

    def write_object(key):
        upload, completion = start_upload(s3, "clips", key, [key.encode()])
        s3.complete_multipart_upload(**completion)
        return key, upload["UploadId"]

    with ThreadPoolExecutor(4) as pool:
        return dict(pool.map(write_object, [f"{prefix}/{index}" for index in range(32)]))


def count_rule_replicas(cluster, groups):
    """The bucket's random ID decides which groups store the replicas of its lifecycle rules."""
    keys = [key for key in cluster.run("ls", ".s3/p/clips/").stdout.decode().split() if "/lifecycle/" in key]
    assert len(keys) == 9, keys
    return sum(cluster.run_json("locate", key)["group"] in groups for key in keys)


@pytest.mark.long
@pytest.mark.cores(2)
def test_new_records_are_collected_and_none_expires_early(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, groups=8, s3=True, eviction_delay_ms=60_000, stand_in_voters="false")
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    rules = [make_rule("expiry", {"Prefix": "expiring/"}, Expiration={"Days": EXPIRY_AGE_S})]
    s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": rules})
    kept_keys = write_objects(s3, "kept")
    cluster.apply_fault("kill", "gateway")
    with run_gateway(cluster, *SHORT_DAYS) as (endpoint, _):
        s3 = endpoint.create_client()
        cluster.wait_until_clean()
        apply_faults(cluster, "stop", 0)
        for _ in range(4):
            write_objects(s3, "expiring")
        wait_until(lambda: len(list_part_data(cluster)) == len(kept_keys), "the first expiry")
        apply_faults(cluster, "kill", 1, 2)
        apply_faults(cluster, "wipe", 1, 2)
        apply_faults(cluster, "restart", 0)
        arguments = ("declare-lost", "node:1", "node:2", "--yes", "--json")
        plan = wait_until(lambda: (result := cluster.run(*arguments, check=False)).returncode == 0 and result, "a loss")
        restarted_groups = {group["group"] for group in json.loads(plan.stdout)["groups"] if group["restarts"]}
        assert restarted_groups
        apply_faults(cluster, "restart", 1, 2)
        cluster.wait_until_clean()
        is_suspended = count_rule_replicas(cluster, restarted_groups) > MAX_RESTARTED_REPLICA_COUNT
        outcome = get_outcome(s3.get_bucket_lifecycle_configuration, Bucket="clips")
        print(f"the get of the lifecycle rules gives {outcome}")
        assert outcome == ("NoSuchLifecycleConfiguration" if is_suspended else "OK")
        if is_suspended:
            s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": rules})

        start_s = time.monotonic()
        upload_ids = write_objects(s3, "expiring/new")
        while len(list_keys(s3, "clips")) == len(kept_keys) + len(upload_ids):
            assert time.monotonic() - start_s < 100, "no object has expired"
            time.sleep(0.1)
        assert time.monotonic() - start_s >= EXPIRY_AGE_S
        wait_until(lambda: list_keys(s3, "clips") == sorted(kept_keys), "the second expiry")
        wait_until(lambda: count_routed_records(cluster, "g") == 0, "the collection")
        assert len(list_part_data(cluster)) == len(kept_keys)
        assert {get_outcome(s3.get_object, Bucket="clips", Key=key) for key in kept_keys} == {"OK"}
