"""P13: reads continue when the primary dies, also if only a former member holds the payload."""

import contextlib
import time

import pytest

from cluster.known_issues import assert_promise
from promises.clients import NativeClient
from promises.faults import apply_faults, apply_monitor_faults
from promises.history import Outcome
from promises.test_former_members import leave_payloads_on_former_member, put_objects


@pytest.mark.parametrize("has_later_put", [False, True])
def test_get_through_a_former_member_outlives_the_monitors_and_the_primary(start_cluster, has_later_put):
    cluster = start_cluster(groups=1)
    with contextlib.closing(NativeClient(cluster.config_path, 15_000)) as client:
        put_objects(cluster, 4, 1 << 20)
        assert client.put("key", "value:4000000", None).outcome is Outcome.OK
        former_voter = leave_payloads_on_former_member(cluster)
        time.sleep(2)  # It announces its copy in each sweep.
        primary = cluster.run_json("locate", "key")["primary"]
        cluster.apply_fault("limit-link", f"node:{former_voter}", mbit_per_s=5)
        time.sleep(0.5)  # The node reads its injected faults periodically.
        apply_monitor_faults(cluster, "none")  # Waits for their backups, so that the kill does not.
        command = cluster.start_command("get", "key", cluster.directory / "output", "--timeout-s=15")
        time.sleep(2)  # The object takes 6 s on the link.
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "kill", primary)
        assert command.poll() is None
        if has_later_put:
            assert client.put("other", "value:100", None).outcome is Outcome.OK
        assert_promise(command.wait() == 0, f"get exited with {command.returncode}")
