"""The clocks of the nodes step back after a shortage of space has purged the tombstone of a key."""

import contextlib

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import PAYLOAD
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from promises.faults import apply_faults
from promises.preload import compile_library
from s3.endpoint import Endpoint, get_outcome
from s3.test_clock_step import CLOCK_SOURCE


@mark_known_issue("a shortage of space purges the tombstone that has the time of a key", is_certain=False)
@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_last_modified_does_not_decrease_after_a_tombstone_purge(start_cluster, tmp_path, monkeypatch, restarts_nodes):
    library_path = compile_library(CLOCK_SOURCE, tmp_path / "clock.so")

    @contextlib.contextmanager
    def preload_clock():
        with monkeypatch.context() as environment:
            environment.setenv("LD_PRELOAD", str(library_path))
            environment.setenv("CLOCK_STEP_FILE", str(tmp_path / "step"))
            yield

    with preload_clock():
        cluster = start_cluster(nodes=3, groups=1, s3=True, capacity_bytes=16_000_000)
    s3 = Endpoint.from_cluster(cluster).create_client()
    target = {"Bucket": "clips", "Key": "playlist"}
    s3.create_bucket(Bucket="clips")
    s3.put_object(**target, Body=b"first")
    first_time = s3.head_object(**target)["LastModified"]
    s3.delete_object(**target)
    with BulkClient(cluster) as client:
        for batch in range(10):  # Only the index merges matter, so refused requests are ignored.
            keys = make_keys(600, 1024, b"%d" % batch)
            run_requests(lambda key: client.put_object(key, PAYLOAD), keys)
            run_requests(client.delete_object, keys, stops_at_error=False)
    if restarts_nodes:
        apply_faults(cluster, "kill", 0, 1, 2)
        with preload_clock():
            apply_faults(cluster, "restart", 0, 1, 2)
    (tmp_path / "step").touch()
    wait_until(lambda: get_outcome(s3.put_object, **target, Body=b"second") == "OK", "the second put succeeds")
    second_time = s3.head_object(**target)["LastModified"]
    assert_promise(second_time >= first_time, f"Last-Modified went from {first_time} to {second_time}")
