"""A plan of `declare-lost` stays valid at its prompt, although the command runs right after the second failure."""

import subprocess
import time

from promises.faults import apply_faults


def test_plan_outlasts_the_appointments_after_a_failure(start_cluster):
    cluster = start_cluster(groups=64)
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", 2)
    cluster.wait_for_node(2, up=False)
    apply_faults(cluster, "kill", 4)
    cluster.wait_for_node(4, up=False)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with cluster.start_command("declare-lost", "node:2", "node:4", **pipes) as command:
        first_line = command.stdout.readline()
        time.sleep(3)
        output = first_line + command.communicate(b"lose data\n")[0]
    assert command.returncode == 0 and b"groups restart" in output, output
