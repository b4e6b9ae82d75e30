"""Expiry while the rules change, and while the wall clocks of all nodes step."""

import time

import pytest

from cluster.harness import wait_until
from promises.preload import compile_library
from s3.endpoint import Endpoint, run_gateway
from s3.test_clock_step import CLOCK_SOURCE
from s3.test_lifecycle import SHORT_DAYS, list_keys, make_rule

EXPIRY_AGE_S = 10


def put_rules(s3, **days_by_prefix):
    rules = [make_rule(name, {"Prefix": name}, Expiration={"Days": days}) for name, days in days_by_prefix.items()]
    s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": rules})


@pytest.mark.long
@pytest.mark.parametrize("steps_forward", [False, True])
def test_clock_step_neither_hastens_nor_stops_expiry(start_cluster, tmp_path, monkeypatch, steps_forward):
    step_file = tmp_path / "step"  # While it exists, the nodes' clocks are 10 minutes behind.
    if steps_forward:
        step_file.touch()
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(compile_library(CLOCK_SOURCE, tmp_path / "clock.so")))
        environment.setenv("CLOCK_STEP_FILE", str(step_file))
        cluster = start_cluster(nodes=3, groups=2, s3=True)
    cluster.apply_fault("kill", "gateway")
    with run_gateway(cluster, *SHORT_DAYS) as (endpoint, _):
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        put_rules(s3, clip=EXPIRY_AGE_S)
        start_s = time.monotonic()
        s3.put_object(Bucket="clips", Key="clip-before", Body=b"")
        if steps_forward:
            step_file.unlink()
        else:
            step_file.touch()
        s3.put_object(Bucket="clips", Key="clip-after", Body=b"")
        wait_until(lambda: len(list_keys(s3, "clips")) < 2, "the first expiry")
        assert time.monotonic() - start_s >= EXPIRY_AGE_S
        wait_until(lambda: not list_keys(s3, "clips"), "the second expiry")


@pytest.mark.long
def test_only_the_current_rules_of_the_current_bucket_apply(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()

    def wait_for_expiry_of_probe():
        """The cursors of the one group then have passed all earlier objects."""
        s3.put_object(Bucket="clips", Key="probe", Body=b"")
        wait_until(lambda: "probe" not in list_keys(s3, "clips"), "the expiry of the probe")

    with run_gateway(cluster, *SHORT_DAYS):
        s3.create_bucket(Bucket="clips")
        put_rules(s3, former=1, probe=1)
        wait_for_expiry_of_probe()
        s3.delete_bucket(Bucket="clips")
        s3.create_bucket(Bucket="clips")
        put_rules(s3, extended=1, removed=1, probe=1)
        wait_for_expiry_of_probe()
        put_rules(s3, extended=10_000, probe=1)
        keys = ["extended", "former", "removed"]
        for key in keys:
            s3.put_object(Bucket="clips", Key=key, Body=b"")
        wait_for_expiry_of_probe()
        assert list_keys(s3, "clips") == keys
        put_rules(s3, extended=1, removed=1, probe=1)
        wait_until(lambda: list_keys(s3, "clips") == ["former"], "the expiry by the restored rules")
