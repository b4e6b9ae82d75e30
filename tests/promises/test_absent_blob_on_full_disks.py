"""A primary that lacks the blob of an uncommitted put serves reads although its disk is untrusted."""

import contextlib

import pytest

from cluster.known_issues import assert_promise
from promises.clients import NativeClient, create_payload
from promises.faults import apply_faults, apply_monitor_faults
from promises.history import Outcome
from promises.markers import requires_rounds
from promises.test_lost_write import get_voters


@requires_rounds
@pytest.mark.parametrize("full_count", [2, 3])
def test_reads_continue_on_full_disks_after_a_rollback(start_cluster, full_count):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", create_payload("older:3000000"))
    cluster.put_object("other", b"other value")
    cluster.wait_until_clean()
    voters = get_voters(cluster)
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "snapshot", voters[0])
        assert client.put("key", "newer:3000000", None).outcome is Outcome.OK
    apply_faults(cluster, "kill", *reversed(voters))
    apply_faults(cluster, "rollback", voters[0])
    apply_faults(cluster, "restart", *voters)
    apply_faults(cluster, "fill-disk", *voters[:full_count])
    apply_monitor_faults(cluster, "restart")
    result = cluster.run("get", "other", "-", "--timeout-s", 20, check=False)
    assert_promise(result.stdout == b"other value", cluster.run("explain", 0).stdout)
