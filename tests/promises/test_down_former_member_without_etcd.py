"""P25: a get reports no loss while the last holder, a former member, has crashed and cannot be marked down."""

import os
import signal
import time

import pytest

from cluster.known_issues import assert_promise
from cluster.processes import pause_process
from cluster.status_codes import CORRUPTED
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.test_former_members import leave_payloads_on_former_member, put_objects


@requires_rounds
@pytest.mark.parametrize("is_etcd_paused", [False, True])
def test_get_reports_no_loss_after_the_crash_of_the_former_member(start_cluster, is_etcd_paused):
    cluster = start_cluster(groups=1)
    objects = put_objects(cluster, 1, 200_000)
    former_voter = leave_payloads_on_former_member(cluster)
    time.sleep(2)  # It announces its copy in each sweep.
    pids = [cluster.get_pid(name) for name in cluster.list_process_names() if is_etcd_paused and "etcd" in name]
    for pid in pids:
        pause_process(pid)
    apply_faults(cluster, "kill", former_voter)
    result = cluster.run("get", "key-0", "-", "--timeout-s", 25, check=False)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    cluster.wait_for_node(former_voter, up=False)
    apply_faults(cluster, "restart", former_voter)
    cluster.wait_for_node(former_voter, up=True)
    assert cluster.get_object("key-0") == objects["key-0"]
    assert_promise(result.returncode != CORRUPTED, result.stderr)
