"""Conditions on dates while the clocks of the nodes repeat a second."""

import time

from cluster.known_issues import assert_promise
from promises.preload import compile_library
from s3.endpoint import Endpoint, get_outcome
from s3.test_clock_step import CLOCK_SOURCE

STEP_S = 5


def test_replacement_in_the_repeated_second_is_modified(start_cluster, tmp_path, monkeypatch):
    source = CLOCK_SOURCE.replace("-= 600", f"-= {STEP_S}")
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "clock.so")))
        environment.setenv("CLOCK_STEP_FILE", str(tmp_path / "step"))
        s3 = Endpoint.from_cluster(start_cluster(nodes=3, s3=True)).create_client()
    target = {"Bucket": "clips", "Key": "playlist"}
    s3.create_bucket(Bucket="clips")
    s3.put_object(**target, Body=b"connects the gateway")
    time.sleep(1.02 - time.time() % 1)
    s3.put_object(**target, Body=b"first")
    previous_time = s3.head_object(**target)["LastModified"]
    (tmp_path / "step").touch()
    time.sleep(max(previous_time.timestamp() + STEP_S + 0.5 - time.time(), 0))
    s3.put_object(**target, Body=b"next")
    names = ("IfModifiedSince", "IfUnmodifiedSince")
    outcomes = [get_outcome(s3.get_object, **target, **{name: previous_time}) for name in names]
    assert_promise(outcomes == ["OK", "PreconditionFailed"], outcomes)
