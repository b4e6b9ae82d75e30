"""P4, P13: all monitors and one voter of 0244dab restart while the disk of another such voter hangs."""

import signal

import pytest

from cluster.deployment import MONITORS, NODES
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.releases import requires_release
from cluster.test_delayed_lost_term import ERA_LENGTH, DeploymentWithFaultFiles
from promises.markers import requires_rounds
from promises.test_lost_write import get_voters

pytestmark = requires_release

REASON = "trust-disks refuses while an awaited node answers, although that node cannot sync"


@requires_rounds
@pytest.mark.parametrize("is_stopped", [True, pytest.param(False, marks=mark_known_issue(REASON, is_certain=False))])
def test_trust_disks_releases_a_group_beside_a_hung_old_voter(network, select_release, is_stopped):
    with DeploymentWithFaultFiles(network, select_release) as deployment:
        deployment.start_with_one_group()
        deployment.put_object("key", b"value")
        _, hung_voter, restarted_voter = get_voters(deployment)
        deployment.wait_for_backups()
        deployment.set_sync_delay(hung_voter, 600_000_000)
        era = deployment.run_json("status")["epoch"] // ERA_LENGTH
        deployment.stop_processes(*MONITORS, NODES[restarted_voter], signal_number=signal.SIGKILL)
        deployment.start_monitors()
        deployment.start_node(restarted_voter)

        def is_only_hung_voter_awaited():
            status = deployment.run_json("status")
            return status["epoch"] // ERA_LENGTH >= era + 2 and status["unreported_nodes"] == [hung_voter]

        wait_until(is_only_hung_voter_awaited, f"only node {hung_voter} is awaited after two eras")
        if is_stopped:
            deployment.stop_processes(NODES[hung_voter], signal_number=signal.SIGKILL)
            deployment.wait_for_node(hung_voter, up=False)
        release = deployment.run("trust-disks", "--yes", "--timeout-s", 10, check=False)
        result = deployment.run("get", "key", "-", "--timeout-s", 15, check=False)
        assert_promise(result.stdout == b"value", (release.stderr, result.stderr))
