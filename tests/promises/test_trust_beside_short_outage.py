"""`trust-disks` does not fail because of groups that are about to serve again."""

import subprocess
import time

from promises.faults import apply_faults


def test_trust_disks_outlasts_a_short_outage_with_another_cause(start_cluster):
    cluster = start_cluster(groups=1)
    paused_nodes = cluster.run_json("explain", 0)["voters"][:2]
    apply_faults(cluster, "pause", *paused_nodes)
    for node in paused_nodes:
        cluster.wait_for_node(node, up=False)
    with cluster.start_command("trust-disks", "--yes", stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as command:
        time.sleep(3)
        apply_faults(cluster, "resume", *paused_nodes)
        output = command.communicate()[0]
    assert command.returncode == 0 and b"no group waits" in output, output
