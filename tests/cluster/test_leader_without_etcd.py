"""P19, P44: the only monitor that reaches etcd leads again after a short outage of etcd."""

import signal
import time

import pytest

from cluster.deployment import MONITORS
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import pause_process
from cluster.status_codes import OK
from cluster.test_partial_partitions import PartitionedDeployment
from promises.markers import requires_rounds

SETTLING_TIME_S = 8


@requires_rounds
@pytest.mark.parametrize("outage_s", [0, 3])
def test_commands_succeed_after_an_outage_of_etcd(network, outage_s):
    with PartitionedDeployment() as deployment:
        deployment.start_with_marked_links(network, [], group_count=1, node_count=4)
        group_id = deployment.group_ids[MONITORS[0]]
        network.load_firewall_rules(f"add rule inet fault output meta skgid {group_id} tcp dport 9379 drop\n")
        deployment.stop_processes(MONITORS[1], signal_number=signal.SIGKILL)
        wait_until(lambda: deployment.run("throttle", "2GB", check=False).returncode == OK, "monitor 2 leads")
        time.sleep(SETTLING_TIME_S)
        pause_process(deployment.processes["etcd"].pid)
        time.sleep(outage_s)
        deployment.processes["etcd"].send_signal(signal.SIGCONT)
        time.sleep(SETTLING_TIME_S)
        result = deployment.run("drain", "node:0", "--timeout-s", 30, check=False)
        assert_promise(result.returncode == OK, result.stderr)
