"""A put from a pipe that lasts through the upgrade from the last release."""

import random
import subprocess
import time

from cluster.deployment import Deployment
from cluster.known_issues import assert_promise
from cluster.releases import requires_release

DATA = random.Random(1).randbytes(20_000_000)


@requires_release
def test_streamed_put_outlives_the_upgrade(select_release):
    select_release("old")
    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=12)
        select_release("new")
        for index in range(3):
            deployment.stop_processes(f"monitor-{index}")
            deployment.start_monitor(index)
            deployment.wait_until_monitors_are_up()
        with deployment.start_command("put", "key", "-", stdin=subprocess.PIPE, stderr=subprocess.PIPE) as command:
            command.stdin.write(DATA[:10_000_000])
            for node in deployment.run_json("locate", "key")["voters"]:
                deployment.restart_node(node)
                time.sleep(5)  # Longer than the interval of the client's size queries.
            _, error = command.communicate(DATA[10_000_000:])
        assert_promise(command.returncode == 0, error)
        assert deployment.get_object("key") == DATA
