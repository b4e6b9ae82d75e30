"""A server that reloads while a key file is absent keeps its previous keys."""

import os
import signal

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from s3.endpoint import run_gateway

NODES = [f"node-{node}" for node in range(3)]


def has_reloaded(cluster, name):
    return any(text in cluster.read_log(name) for text in ("loaded the keys", "the previous keys stay in use"))


@pytest.mark.parametrize("has_trigger", [True, pytest.param(False, marks=pytest.mark.long)])
def test_s3_continues_after_the_reload(start_cluster, has_trigger):
    """The control renames the cluster key."""
    cluster = start_cluster(nodes=3, groups=8, s3=True)
    with run_gateway(cluster, "--request-timeout-s=5") as (endpoint, _):
        for target, body in (("/clips", b""), ("/clips/a", b"data")):
            assert endpoint.send_signed("PUT", target, {}, body)[0] == 200
        (cluster.directory / ("gateway.key" if has_trigger else "cluster.key")).rename(cluster.directory / "old.key")
        for name in NODES:
            os.kill(cluster.get_pid(name), signal.SIGHUP)
        wait_until(lambda: all(has_reloaded(cluster, name) for name in NODES), "each node has reloaded")
        response = endpoint.send_signed("GET", "/clips/a", {})
    assert_promise(response == (200, b"data"), response)
