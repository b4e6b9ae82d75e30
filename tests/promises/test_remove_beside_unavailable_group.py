"""P46: like `safe-to-destroy`, `remove` waits until its timeout for a group that is unavailable."""

import time

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults


def test_remove_outlasts_the_outage_of_a_group(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, groups=1)
    voters = cluster.run_json("locate", "key")["voters"]
    (spare_node,) = set(range(4)) - set(voters)
    cluster.run("drain", f"node:{spare_node}")
    cluster.wait_until_clean()
    cluster.run("safe-to-destroy", f"node:{spare_node}")
    apply_faults(cluster, "stop", spare_node)
    cluster.wait_for_node(spare_node, up=False)
    apply_faults(cluster, "kill", *voters[:2])
    wait_until(lambda: cluster.run_json("status")["unavailable_group_count"] == 1, "the group is unavailable")
    command = cluster.start_command("remove", f"node:{spare_node}", "--timeout-s", 60)
    time.sleep(2)
    assert_promise(command.poll() is None, f"remove exited with {command.returncode} during the outage")
    apply_faults(cluster, "restart", *voters[:2])
    assert_promise(command.wait() == 0, f"remove exited with {command.returncode}")
