"""Seeded random restores of etcd beside other faults. Each round must end clean without a command."""

import pytest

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
                schedule.run_steps(STEP_COUNT)
                schedule.finish_round()
                recorder.wait_for_writes()
                if node_count > 3 and generator.random() < 0.3:
                    schedule.recycle_node()


@pytest.mark.parametrize(("node_count", "rack_count"), [(4, 3), (5, 1), (6, 3), (40, 4)])
def test_restores_of_etcd_beside_replaced_witnesses(request, generator, node_count, rack_count):
    with FaultDeployment(rack_count) as deployment:
        deployment.start_cluster(node_count, group_count=max(12, node_count))
        schedule = HistorySchedule(deployment, generator)
        with record_history(deployment, request.node.name):
            for _ in range(2):
                schedule.save_control_plane()
                schedule.save_disk()
                for name in generator.sample(deployment.list_nodes(), max(1, node_count // 8)):
                    schedule.start_fault(generator.choice(("kill", "isolate")), name)
                schedule.start_fault(generator.choice(("kill", "pause")), generator.choice(MONITORS))
                schedule.wait_for_witness_replacement()
                schedule.run_steps(STEP_COUNT)
                schedule.finish_round()


@requires_release
@pytest.mark.parametrize(("node_count", "takeover"), [(3, "true"), (6, "true"), (4, "false")])
def test_faults_during_an_upgrade(request, generator, node_count, takeover):
    """The manual forbids a restore of etcd before cluster version 2."""
    with FaultDeployment() as deployment:
        old_servers = [*MONITORS, *(f"node-{node}" for node in range(node_count))]
        if generator.random() < 0.3:
            generator.shuffle(old_servers)
        deployment.binaries = dict.fromkeys(old_servers, BINARIES["old"])
        deployment.start_cluster(node_count, settings=f"takeover = {takeover}\n")
        schedule = HistorySchedule(deployment, generator)

        def has_version_2():
            return deployment.get_status().get("cluster_version") == 2

        def upgrade_next_server():
            if old_servers:
                name = old_servers.pop(0)
                schedule.log_step("upgrade", name)
                schedule.start_fault(generator.choice(CRASH_FAULTS), name)
                del deployment.binaries[name]
                schedule.end_faults(name)

        with record_history(deployment, request.node.name):
            all_weights = dict(schedule.step_weights)
            del schedule.step_weights[schedule.restore_etcd], schedule.step_weights[schedule.delete_etcd_keys]
            schedule.step_weights[upgrade_next_server] = 8
            while old_servers:
                schedule.run_steps(STEP_COUNT)
                wait_until(lambda: has_version_2() or deployment.get_status().get("clean"), "clean, or version 2", 60)
                while old_servers and has_version_2():  # It has begun while these were down, and refuses them.
                    upgrade_next_server()
                schedule.finish_round()
            wait_until(has_version_2, "cluster version 2")
            deployment.assert_recovery()
            schedule.step_weights = all_weights
            schedule.run_steps(STEP_COUNT)
            schedule.finish_round()
