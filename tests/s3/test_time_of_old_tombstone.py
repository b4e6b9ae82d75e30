"""Last-Modified must not decrease across the delete of an object that a gateway of 0244dab wrote."""

import time

from cluster.known_issues import assert_promise
from cluster.releases import BINARIES, requires_release
from promises.preload import compile_library
from s3.endpoint import get_outcome, run_gateway
from s3.test_clock_step import CLOCK_SOURCE

pytestmark = requires_release


def test_last_modified_does_not_decrease(start_cluster, tmp_path, monkeypatch):
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(compile_library(CLOCK_SOURCE, tmp_path / "clock.so")))
        environment.setenv("CLOCK_STEP_FILE", str(tmp_path / "step"))
        cluster = start_cluster(nodes=3, s3=True)
    target = {"Bucket": "clips", "Key": "playlist"}
    monkeypatch.setattr("s3.endpoint.BINARY", BINARIES["old"])
    with run_gateway(cluster) as (endpoint, _):
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        s3.put_object(**target, Body=b"first")
    monkeypatch.setattr("s3.endpoint.BINARY", BINARIES["new"])
    with run_gateway(cluster) as (endpoint, _):
        s3 = endpoint.create_client()
        first_time = s3.head_object(**target)["LastModified"]
        time.sleep(1.1)
        s3.delete_object(**target)
        (tmp_path / "step").touch()
        s3.put_object(**target, Body=b"second")
        outcome = get_outcome(s3.get_object, **target, IfModifiedSince=first_time)
    assert_promise(outcome == "OK", outcome)
