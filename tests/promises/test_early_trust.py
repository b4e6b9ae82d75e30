"""`trust-disks` succeeds only if it has left no group waiting, however soon after a power cut it runs."""

from cluster.known_issues import assert_promise
from promises.faults import apply_faults, apply_monitor_faults


def test_trust_disks_waits_for_the_down_mark_of_the_absent_node(start_cluster):
    cluster = start_cluster(nodes=3, groups=6)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    apply_monitor_faults(cluster, "power-loss")
    cluster.apply_fault("power-loss", "all")
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", 0, 1)
    output = cluster.run("trust-disks", "--yes").stdout
    result = cluster.run("get", "--timeout-s", 10, "key", "-", check=False)
    assert_promise(result.stdout == b"value", (output, result.stderr))


def test_trust_disks_fails_if_groups_are_unavailable_for_another_cause(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", 0, 1)
    result = cluster.run("trust-disks", "--yes", check=False)
    assert_promise(result.returncode != 0 and b"1 groups are unavailable" in result.stderr, result)
