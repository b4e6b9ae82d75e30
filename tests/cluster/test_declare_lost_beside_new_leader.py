"""A new leading monitor reports a healthy map store until the witnesses have lacked a quorum for their timeout."""

import concurrent.futures
import signal
import time

from cluster import restores
from cluster.deployment import MONITORS, Deployment
from cluster.status_codes import CANCELLED

COMMANDS_PER_SIGNAL = 20


def test_declare_lost_offers_the_override_during_changes_of_the_leader():
    with Deployment() as deployment, concurrent.futures.ThreadPoolExecutor(2 * COMMANDS_PER_SIGNAL) as pool:
        restores.start_with_objects(deployment)
        restores.wait_until_monitors_are_named(deployment)
        restores.kill_nodes(deployment, 0, 2)
        restores.wait_for_missing_witnesses(deployment, 0, 2)
        leader = deployment.processes[MONITORS[deployment.run_json("status")["leader_index"]]]
        command, futures = ("declare-lost", "node:0", "node:2", "--timeout-s=60"), []
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            leader.send_signal(signal_number)
            for _ in range(COMMANDS_PER_SIGNAL):
                futures.append(pool.submit(deployment.run, *command, check=False))
                time.sleep(0.1)
        for result in (future.result() for future in futures):
            assert result.returncode == CANCELLED and b"groups may serve older values" in result.stderr, result.stderr
