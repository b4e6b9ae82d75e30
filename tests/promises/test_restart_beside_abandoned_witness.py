"""A restart of the site while one of three witnesses still holds an abandoned epoch (rules E3 and E6)."""

import contextlib
import random

import pytest

from cluster.deployment import MONITORS
from cluster.fault_deployment import FaultDeployment
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.fork_scenario import ForkScenario

pytestmark = pytest.mark.long


def test_site_restarts_before_the_late_node_has_returned():
    with FaultDeployment() as deployment:
        deployment.start_cluster(3, group_count=2)
        with contextlib.closing(ForkScenario(deployment, random.Random(0), late_nodes=[2], key_count=3)) as scenario:
            scenario.write_random_keys(3)
            scenario.save_site("stop")
            scenario.restore_site("kill")
            scenario.release_groups()
            deployment.start_fault("kill", *MONITORS, *deployment.list_nodes())
            deployment.end_faults(*deployment.list_servers())
            result = deployment.run("wait-clean", "--timeout-s", 15, check=False)
            scenario.release_groups()
            scenario.assert_values()
            assert_promise(result.returncode == OK, result.stderr)
