"""P48: `ok-to-stop` refuses the former member with a group's last payloads, also while that group has no report."""

import time

from cluster.deployment import Deployment
from cluster.known_issues import assert_promise
from cluster.test_last_payload_holder import leave_last_payloads_on_former_member, put_objects_and_throttle_recovery
from cluster.restores import start_three_nodes


def test_ok_to_stop_refuses_the_last_payload_holder_while_voters_restart():
    with Deployment() as deployment:
        start_three_nodes(deployment)
        put_objects_and_throttle_recovery(deployment)
        leave_last_payloads_on_former_member(deployment)
        deployment.start_node(1)
        deployment.wait_for_node(1, up=True)
        deployment.get_object("key-7")
        row = deployment.run_json("locate", "key-7")
        voters = sorted(row["voters"], key=lambda node: node != row["primary"])
        for node in voters:
            deployment.stop_processes(f"node-{node}")
        time.sleep(17)  # A status expires after 15 s.
        approval = deployment.run("ok-to-stop", "node:1", check=False)
        if approval.returncode == 0:
            deployment.stop_processes("node-1")
        for node in voters:
            deployment.start_node(node)
        result = deployment.run("get", "key-7", "-", "--timeout-s", 20, check=False)
        assert_promise(result.returncode == 0, (approval.returncode, result.returncode, result.stderr))
