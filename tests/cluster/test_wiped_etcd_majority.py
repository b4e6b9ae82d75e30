"""The test bed restarts a wiped member of etcd while the only other running member still leads."""

import json
import os
import shutil
import signal
import subprocess

from cluster.harness import wait_until
from cluster.processes import pause_process

FIRST_ETCD_PORT = 19010


def is_etcd_leader(cluster, index):
    command = ["etcdctl", f"--endpoints={cluster.get_host()}:{FIRST_ETCD_PORT + index}", "endpoint", "status", "-wjson"]
    status = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)[0]["Status"]
    return status.get("leader") == status["header"]["member_id"]


def test_wiped_members_return_beside_the_former_leader(start_cluster):
    cluster = start_cluster(nodes=3)
    (leader,) = wait_until(lambda: [index for index in range(3) if is_etcd_leader(cluster, index)], "etcd has a leader")
    followers = [index for index in range(3) if index != leader]
    leader_pid = cluster.get_pid(f"etcd-{leader}")
    pause_process(leader_pid)  # Its election timeout counts ticks, so it stays the leader.
    for index in followers:
        cluster.apply_fault("kill", f"monitor:{index}")
        shutil.rmtree(cluster.directory / f"etcd-{index}/data")
    os.kill(leader_pid, signal.SIGCONT)
    for index in followers:
        cluster.apply_fault("restart", f"monitor:{index}")
    cluster.run("maintenance", "on", "--timeout-s=50")
    assert all(cluster.is_running(f"etcd-{index}") for index in range(3))
