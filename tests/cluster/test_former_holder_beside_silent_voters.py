"""P53: `declare-lost` does not call the loss of a former member safe while no voter of its group answers."""

from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.processes import pause_process
from cluster.test_last_payload_holder import (
    assert_loss_of_node_1_is_not_called_safe,
    put_objects_and_throttle_recovery,
    replace_disks,
)
from cluster.restores import start_three_nodes


def test_declare_lost_of_a_former_member_does_not_take_silent_voters_for_complete():
    with Deployment() as deployment:
        start_three_nodes(deployment)
        put_objects_and_throttle_recovery(deployment)
        deployment.run("throttle", 0)
        deployment.wait_until_clean()
        deployment.start_node(4)
        wait_until(lambda: 4 in deployment.get_nodes(), "node 4 registers")
        deployment.stop_processes("node-1")
        deployment.run("replace", "node:1", "node:4")
        deployment.wait_until_clean()
        deployment.run("throttle", "10kB")  # The disks fail faster than their payloads are copied.
        replace_disks(deployment, [0, 2, 4])
        assert deployment.run_json("declare-lost", "node:1", "--dry-run")["groups"]
        for node in (0, 2, 4):
            pause_process(deployment.processes[f"node-{node}"].pid)
        assert_loss_of_node_1_is_not_called_safe(deployment)
