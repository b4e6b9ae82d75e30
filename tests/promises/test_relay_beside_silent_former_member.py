"""P14: a former member that has crashed and cannot be marked down does not hide the copy of another one."""

import os
import signal
import time

import pytest

from cluster.known_issues import assert_promise
from cluster.processes import pause_process
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.test_former_members import leave_payloads_on_former_member, move_group_from_dead_voter, put_objects


@requires_rounds
@pytest.mark.parametrize("crashed_index", [1, 0])
def test_get_is_relayed_to_the_running_former_member(start_cluster, crashed_index):
    cluster = start_cluster(nodes=9, groups=1)
    objects = put_objects(cluster, 3, 200_000)
    first_member = move_group_from_dead_voter(cluster)
    cluster.wait_until_clean()
    former_members = sorted((first_member, leave_payloads_on_former_member(cluster)))
    apply_faults(cluster, "restart", first_member)
    cluster.wait_for_node(first_member, up=True)
    time.sleep(2)  # Each announces its copy in each sweep.
    pids = [cluster.get_pid(name) for name in cluster.list_process_names() if "etcd" in name]
    for pid in pids:
        pause_process(pid)
    apply_faults(cluster, "kill", former_members[crashed_index])
    result = cluster.run("get", "key-2", "-", "--timeout-s", 30, check=False)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    assert cluster.get_object("key-2") == objects["key-2"]
    assert_promise(result.stdout == objects["key-2"], result.stderr)
