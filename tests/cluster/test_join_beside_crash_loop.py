"""One of two new nodes crashes and restarts every few seconds."""

import signal
import time

from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise

HEALTHY, CRASHING = 6, 7
JOIN_DELAY_S = 10


def test_new_node_joins_beside_a_crash_loop():
    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=16)
        for node in (HEALTHY, CRASHING):
            deployment.start_node(node)
        wait_until(lambda: {HEALTHY, CRASHING} <= deployment.get_nodes().keys(), "the new nodes register")
        while not (status := deployment.get_node_status(HEALTHY))["in"] and status["state_age_s"] < 2.5 * JOIN_DELAY_S:
            time.sleep(2)
            deployment.stop_processes(f"node-{CRASHING}", signal_number=signal.SIGKILL)
            deployment.start_node(CRASHING)
        assert_promise(status["in"], status)
