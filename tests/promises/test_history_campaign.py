"""Seeded random restores of etcd beside other faults. Each round must end clean without a command."""

import pytest

from cluster import harness
from cluster.deployment import MONITORS
from cluster.fault_deployment import CRASH_FAULTS, FaultDeployment
from cluster.harness import wait_until
from cluster.releases import BINARIES, requires_release
from promises.history_schedule import HistorySchedule, record_history

pytestmark = pytest.mark.long

ROUND_COUNT = 4
STEP_COUNT = 20


@pytest.mark.parametrize(("node_count", "rack_count"), [(3, 3), (4, 3), (4, 1), (6, 2), (6, 3), (40, 4)])
def test_restores_of_etcd_beside_other_faults(request, generator, node_count, rack_count):
    with FaultDeployment(rack_count) as deployment:
        deployment.start_cluster(node_count, group_count=max(12, node_count))
        schedule = HistorySchedule(deployment, generator)
        with record_history(deployment, request.node.name) as recorder:
            schedule.save_control_plane()
            for _ in range(ROUND_COUNT):
                schedule.run_round(STEP_COUNT)
                recorder.wait_for_writes()


@requires_release
@pytest.mark.parametrize(("node_count", "takeover"), [(3, "true"), (6, "true"), (4, "false")])
def test_faults_during_an_upgrade(request, generator, node_count, takeover):
    """The manual forbids a restore of etcd before cluster version 2, and of older snapshots afterwards."""
    with FaultDeployment() as deployment:
        old_servers = [*MONITORS, *(f"node-{node}" for node in range(node_count))]
        deployment.binaries = dict.fromkeys(old_servers, BINARIES["old"])
        deployment.start_cluster(node_count, settings=f"takeover = {takeover}\n")
        schedule = HistorySchedule(deployment, generator)

        def upgrade_next_server():
            if old_servers:
                name = old_servers.pop(0)
                deployment.binaries[name] = harness.BINARY
                schedule.log_step("upgrade", name)
                schedule.start_fault(generator.choice(CRASH_FAULTS), name)
                schedule.end_faults(name)

        with record_history(deployment, request.node.name):
            all_weights = dict(schedule.step_weights)
            del schedule.step_weights[schedule.restore_etcd], schedule.step_weights[schedule.save_control_plane]
            schedule.step_weights[upgrade_next_server] = 8
            while old_servers:
                schedule.run_round(STEP_COUNT)
            wait_until(lambda: deployment.get_status().get("cluster_version") == 2, "cluster version 2")
            deployment.assert_recovery()
            schedule.step_weights = all_weights
            schedule.run_round(STEP_COUNT)
