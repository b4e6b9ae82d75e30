"""`restore-previous` replaces a value only if that value is known to be lost."""

import os
import random
import signal
import subprocess
import time

import pytest

from cluster.known_issues import assert_promise
from cluster.processes import pause_process
from promises.faults import apply_faults, apply_monitor_faults, wait_for_awaited_nodes

NEW_VALUE = random.Random(1).randbytes(3_000_000)
TIMEOUT_S = 3


def retain_old_value(cluster):
    """Leaves "key" readable with NEW_VALUE, which only one live voter holds. Returns that voter."""
    cluster.put_object("key", b"old")
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    primary, source, holder = sorted(row["voters"], key=lambda node: node != row["primary"])
    cluster.run("throttle", "50KB")  # Stands for a backlog of recovery.
    apply_faults(cluster, "fill-disk", source)
    cluster.wait_for_node(source, full=True)
    cluster.put_object("key", NEW_VALUE)
    cluster.apply_fault("power-loss", "all")
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", source, holder)
    cluster.wait_for_node(primary, up=False)
    wait_for_awaited_nodes(cluster, [primary])
    cluster.run("trust-disks", "--yes")
    assert cluster.get_object("key") == NEW_VALUE
    return holder


def start_cluster_with_retained_value(start_cluster):
    """The value is retained only if the voter without the payload becomes the primary, which is random."""
    for _ in range(12):
        cluster = start_cluster(nodes=3, groups=1)
        holder = retain_old_value(cluster)
        if cluster.run_json("locate", "key")["primary"] != holder:
            return cluster, holder
        cluster.stop(kill=True)
    raise AssertionError("the holder became the primary in each attempt")


@pytest.mark.parametrize("is_paused", [False, True])
def test_restore_previous_keeps_a_value_whose_holder_pauses(start_cluster, is_paused):
    cluster, holder = start_cluster_with_retained_value(start_cluster)
    cluster.apply_fault("limit-link", f"node:{holder}", mbit_per_s=10)  # The download takes 2.4 s.
    process = cluster.start_command("restore-previous", "key", f"--timeout-s={TIMEOUT_S}", stderr=subprocess.PIPE)
    if is_paused:
        time.sleep(0.7)
        pid = cluster.get_pid(f"node-{holder}")
        pause_process(pid)
        time.sleep(TIMEOUT_S * 1.4)
        os.kill(pid, signal.SIGCONT)
    process.communicate(timeout=100)
    cluster.apply_fault("heal", f"node:{holder}")
    value = cluster.get_object("key")
    assert_promise(value == NEW_VALUE, f"restore-previous exited with {process.returncode}; the value is {value[:9]}")
