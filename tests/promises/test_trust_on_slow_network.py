"""`trust-disks` releases the waiting groups whenever the monitors can commit, also on a slow network."""

import time

import pytest

from cluster.known_issues import assert_promise
from promises.faults import apply_faults, apply_monitor_faults


@pytest.mark.parametrize("network_delay_ms", [60, 100])
def test_trust_disks_succeeds_while_the_monitors_commit(start_cluster, network_delay_ms):
    cluster = start_cluster(nodes=3, groups=3, network_delay_ms=network_delay_ms)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    apply_monitor_faults(cluster, "power-loss")
    cluster.apply_fault("power-loss", "all")
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", 0, 1)
    cluster.wait_for_node(2, up=False)  # The monitors have committed an epoch.
    deadline = time.monotonic() + 20
    while (result := cluster.run("trust-disks", "--yes", check=False)).returncode != 0:
        assert_promise(time.monotonic() < deadline, result.stderr.splitlines()[-1])
    assert cluster.get_object("key") == b"value"
