"""After `declare-lost` has given up all racks but one, the groups still outlive the failure of one node."""

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults


@pytest.mark.parametrize("drains_racks", [False, True])
def test_lone_voter_gets_a_target_in_the_only_rack(start_cluster, drains_racks):
    cluster = start_cluster(nodes=12, groups=1, eviction_delay_ms=1000)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    racks = ("rack:1", "rack:2")
    for rack in racks:
        cluster.apply_fault("kill", rack)
    wait_until(lambda: cluster.run("declare-lost", *racks, "--yes", check=False).returncode == 0, "declare-lost")
    cluster.put_object("key", b"second value")
    if drains_racks:
        cluster.run("drain", *racks)
        cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    apply_faults(cluster, "kill", next(node for node in row["voters"] if node != row["primary"]))
    result = cluster.run("put", "key", "-", "--timeout-s", 20, stdin=b"third value", check=False)
    assert_promise(result.returncode == 0, cluster.run("explain", 0).stdout.decode())
