"""Seeded random restores of the site that some nodes miss."""

import contextlib
import time

import pytest

from cluster.deployment import MONITORS
from cluster.fault_deployment import CRASH_FAULTS, FaultDeployment
from promises.fork_scenario import ForkScenario

pytestmark = pytest.mark.long

DELAYING_FAULTS = ("fill-disk", "slow-disk", "slow-network")


def run_history(scenario, nodes, step_count):
    """Writes, and between the writes restarts one of `nodes` or changes the map."""
    deployment, generator = scenario.deployment, scenario.generator
    scenario.write_random_keys(generator.choice((3, 25, len(scenario.values))))
    for _ in range(step_count):
        name, fault = generator.choice(nodes), generator.choice(("kill", "stop", "throttle", "drain"))
        print("step", fault, name)
        if fault == "throttle":
            deployment.run("throttle", f"{generator.randint(1000, 9999)}MB")
        elif fault == "drain":
            deployment.run("add", *(f"node:{node}" for node in deployment.node_ids))
            deployment.run("drain", name.replace("-", ":"), check=False)  # It is refused if too few nodes remain.
        else:
            deployment.start_fault(fault, name)
            deployment.end_faults(name)
        scenario.write_random_keys(generator.choice((0, 3, 25)))


@pytest.mark.parametrize(("node_count", "late_nodes"), [(3, [2]), (4, [1]), (6, [1]), (6, [2, 5])])
def test_displaced_writes_are_quarantined_and_restored(generator, node_count, late_nodes):
    with FaultDeployment() as deployment:
        deployment.start_cluster(node_count, group_count=generator.choice((2, 6)))
        key_count = generator.choice((30, 1500))
        with contextlib.closing(ForkScenario(deployment, generator, late_nodes, key_count)) as scenario:
            snapshot_fault = generator.choice(("pause", "stop"))
            late_fault = generator.choice(("power-loss", "kill", "stop", "pause", "isolate"))
            print(f"{snapshot_fault=} {late_fault=}")
            scenario.write_random_keys(len(scenario.values))
            scenario.save_site(snapshot_fault)
            delaying_fault = generator.choice(DELAYING_FAULTS)
            if delaying_fault == "fill-disk":  # A full node keeps its log's tail only if it knows an abandoned epoch.
                deployment.start_fault("stop", *scenario.late_nodes)
                scenario.start_late_nodes()
            run_history(scenario, deployment.list_nodes(), generator.choice((0, 1, 4)))
            print("restore")
            scenario.restore_site(late_fault)
            if generator.random() < 0.3:
                scenario.declare_late_nodes_lost()
            scenario.release_groups()
            scenario.assert_values()
            run_history(scenario, scenario.restored_nodes, generator.choice((0, 0, 2)))
            for _ in range(generator.choice((0, 0, 3))):
                print("interrupted return")
                deployment.end_faults(*scenario.late_nodes)
                deployment.start_fault(delaying_fault, *scenario.late_nodes)
                time.sleep(generator.choice((0.03, 0.1, 0.3, 1)))
                deployment.start_fault(generator.choice(CRASH_FAULTS), *scenario.late_nodes)
            scenario.start_late_nodes()
            # The holder of a group's only displaced write may not know that it was acknowledged.
            options = ["--truncated"] if scenario.list_lost_keys() else []
            print(f"{len(scenario.displaced_values)} writes are displaced; {options=}")
            scenario.assert_displaced_writes_are_listed(*options)
            deployment.start_fault(generator.choice(CRASH_FAULTS), *MONITORS, *deployment.list_nodes())
            deployment.end_faults(*deployment.list_servers())
            deployment.assert_recovery()
            scenario.assert_displaced_writes_are_listed(*options)
            scenario.restore_displaced_writes(*options)
            for name in scenario.restored_nodes[:2]:
                deployment.wait_until_clean()
                deployment.start_fault("stop", name)
                scenario.assert_values()
                deployment.end_faults(name)
