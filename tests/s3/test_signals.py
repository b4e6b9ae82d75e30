"""The gateway's reaction to signals."""

import os
import signal
import time

from s3.endpoint import run_gateway


def test_gateway_survives_sighup(s3_cluster, bucket):
    with run_gateway(s3_cluster) as (endpoint, pid):
        os.kill(pid, signal.SIGHUP)
        assert endpoint.send_signed("HEAD", f"/{bucket}", {})[0] == 200


def test_sigterm_cancels_a_sweep_that_waits(start_cluster):
    """run_gateway sends SIGTERM, and fails unless the gateway exits long before the request timeout."""
    cluster = start_cluster(nodes=3, s3=True)
    with run_gateway(cluster, "--sweep-interval-s=1", "--request-timeout-s=3600"):
        for node in (0, 1):
            cluster.apply_fault("kill", f"node:{node}")
        time.sleep(3)  # The next pass starts, and waits for an unavailable group.
