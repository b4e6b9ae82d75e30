"""P1, P59: a failed delete in a restored group whose request results have expired precedes `rebuild-map`."""

import time

import pytest

from cluster.known_issues import mark_known_issue
from cluster.test_partial_partitions import PartitionedDeployment
from cluster.test_restore_beside_stale_monitor import (
    assert_rebuild_keeps_the_write_of_the_holder,
    restore_and_boot_the_older_copies,
)
from promises.markers import requires_rounds

RESULT_EXPIRY_SECONDS = 140


@requires_rounds
@pytest.mark.parametrize(
    "has_failed_delete",
    [False, pytest.param(True, marks=mark_known_issue("the oldest retained result counts as a write"))],
)
def test_a_rebuild_after_the_expiry_of_results_keeps_the_write_of_the_holder(network, has_failed_delete):
    with PartitionedDeployment() as deployment:
        restore_and_boot_the_older_copies(deployment, network)
        deployment.run("trust-disks", "--yes", check=False)
        if has_failed_delete:
            assert deployment.run("rm", "absent-key", "--timeout-s", 10, check=False).returncode == 1
        time.sleep(RESULT_EXPIRY_SECONDS)
        assert_rebuild_keeps_the_write_of_the_holder(deployment)
