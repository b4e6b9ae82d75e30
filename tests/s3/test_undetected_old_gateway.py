"""P37: a gateway of KASKADE_RELEASED_BINARY has neither a bucket nor a sweep when the first new gateway starts."""

import os
import signal

import pytest

from cluster.known_issues import assert_promise
from cluster.releases import BINARIES, requires_release
from promises.faults import apply_faults
from promises.test_trust_disks_with_old_primary import upgrade_monitors
from s3.endpoint import get_outcome, run_gateway

pytestmark = requires_release


@pytest.mark.parametrize("restart_count", [1, 2])
def test_bucket_that_an_old_gateway_deletes_takes_no_put(select_release, start_cluster, monkeypatch, restart_count):
    cluster = start_cluster(nodes=3, groups=6, s3=True)
    os.kill(cluster.get_pid("gateway"), signal.SIGKILL)  # It would sweep after a minute.
    monkeypatch.setattr("s3.endpoint.BINARY", BINARIES["old"])
    with run_gateway(cluster, "--sweep-interval-s=3600") as (old_endpoint, _):
        upgrade_monitors(cluster, select_release)
        for node in [0, 1, 2] * restart_count:
            apply_faults(cluster, "stop", node)
            apply_faults(cluster, "restart", node)
            cluster.wait_until_clean()
        monkeypatch.setattr("s3.endpoint.BINARY", BINARIES["new"])
        with run_gateway(cluster) as (new_endpoint, _):
            old, new = old_endpoint.create_client(), new_endpoint.create_client()
            new.create_bucket(Bucket="clips")
            old.delete_bucket(Bucket="clips")
            outcome = get_outcome(new.put_object, Bucket="clips", Key="refused")
    assert_promise(outcome == "NoSuchBucket", outcome)
