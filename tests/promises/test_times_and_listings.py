"""Runs of keys are deleted and written again amid failovers, catch-ups, purges and steps of the clocks."""

import time

import pytest

from cluster.harness import wait_until
from promises.faults import apply_faults
from s3.endpoint import Endpoint, get_outcome
from s3.test_clock_step_after_purge import preload_clock, purge_tombstones  # noqa: F401

KEYS = [f"{index:03}" for index in range(120)]


@pytest.mark.long
def test_listing_is_exact_and_no_time_decreases(start_cluster, generator, tmp_path, preload_clock):  # noqa: F811
    with preload_clock():
        cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    live_keys, versions = set(), {}

    def put_keys(keys):
        for key in keys:
            start_s = time.monotonic()
            wait_until(lambda: get_outcome(s3.put_object, Bucket="clips", Key=key) == "OK", "the put")
            modified_time = s3.head_object(Bucket="clips", Key=key)["LastModified"]
            if key in versions:
                previous_time, end_s = versions[key]
                assert modified_time > previous_time or (modified_time == previous_time and start_s < end_s + 1), key
            versions[key] = modified_time, time.monotonic()
            live_keys.add(key)

    def check_listing():
        assert [entry["Key"] for entry in s3.list_objects_v2(Bucket="clips").get("Contents", [])] == sorted(live_keys)

    put_keys(KEYS)
    for _ in range(6):
        deleted_keys = KEYS[generator.randrange(60):][:60]
        put_keys(generator.sample(deleted_keys, 20))
        objects = [{"Key": key} for key in deleted_keys]
        assert "Errors" not in s3.delete_objects(Bucket="clips", Delete={"Objects": objects})
        live_keys.difference_update(deleted_keys)
        check_listing()
        if generator.random() < 0.4:
            purge_tombstones(cluster)
        (tmp_path / "step").unlink(missing_ok=True)
        if generator.random() < 0.6:
            (tmp_path / "step").touch()
        for _ in range(2):
            node = cluster.run_json("locate", "key")["primary"]
            actions = generator.choice([("pause", "resume"), ("kill", "restart"), ("kill", "wipe", "restart")])
            generation = cluster.run_json("status")["nodes"][node]["generation"] + ("wipe" in actions)
            apply_faults(cluster, actions[0], node)
            put_keys(generator.sample(deleted_keys, 5))
            check_listing()
            with preload_clock():
                for action in actions[1:]:
                    apply_faults(cluster, action, node)
            wait_until(lambda: cluster.run_json("status")["nodes"][node]["generation"] == generation, "the boot")
            cluster.wait_until_clean()
            check_listing()
