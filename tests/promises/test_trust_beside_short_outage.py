"""`trust-disks` does not fail because of groups or an etcd that are about to serve again."""

import os
import signal
import subprocess
import time

import pytest

from cluster.processes import pause_process
from promises.faults import apply_faults


@pytest.mark.parametrize("pauses_etcd", [False, True])
def test_trust_disks_outlasts_a_short_outage_with_another_cause(start_cluster, pauses_etcd):
    cluster = start_cluster(groups=1)
    paused_nodes = cluster.run_json("explain", 0)["voters"][:2]
    apply_faults(cluster, "pause", *paused_nodes)
    for node in paused_nodes:
        cluster.wait_for_node(node, up=False)
    with cluster.start_command("trust-disks", "--yes", stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as command:
        time.sleep(3)
        if pauses_etcd:
            etcd_pids = [cluster.get_pid(f"etcd-{index}") for index in range(3)]
            for pid in etcd_pids:
                pause_process(pid)
            time.sleep(3)
            for pid in etcd_pids:
                os.kill(pid, signal.SIGCONT)
        apply_faults(cluster, "resume", *paused_nodes)
        output = command.communicate()[0]
    assert command.returncode == 0 and b"no group waits" in output, output
