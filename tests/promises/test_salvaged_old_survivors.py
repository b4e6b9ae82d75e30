"""P1, P53: a salvage has lost the record of an intact payload that the garbage collection of 0244dab has moved."""

import os
import re
import shutil

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.releases import requires_release, upgrade_monitors
from promises.faults import apply_faults
from promises.stores import CAPACITY_BYTES, collect_segments, read_segments
from promises.test_truncated_entries_limits import read_survivors

pytestmark = requires_release

SURVIVOR_OPERATION = re.compile(rb"\x0d\x00[\x00-\x7f]\x03key")  # Kind 13, group 0, the index and the key.


@pytest.mark.parametrize(
    "has_index_at_upgrade",
    [True, pytest.param(False, marks=mark_known_issue("only the lost index had the checksum of the survivor"))],
)
def test_declare_lost_serves_an_intact_old_survivor(select_release, start_cluster, has_index_at_upgrade):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=CAPACITY_BYTES)
    value = os.urandom(4096)
    cluster.put_object("key", value)
    cluster.wait_until_clean()
    collect_segments(cluster, 0, value)
    upgrade_monitors(cluster, select_release)
    for node in range(3) if has_index_at_upgrade else (1, 2):
        apply_faults(cluster, "stop", node)
        apply_faults(cluster, "restart", node)
        cluster.wait_until_clean()
    if has_index_at_upgrade:
        wait_until(lambda: SURVIVOR_OPERATION.search(read_survivors(cluster)), "node 0 rewrites the survivor", 30)
    apply_faults(cluster, "kill", 0, 1, 2)
    shutil.rmtree(cluster.directory / "node-0/data/index")
    apply_faults(cluster, "wipe", 1, 2)
    apply_faults(cluster, "restart", 0, 1, 2)
    wait_until(lambda: b"1 groups restart" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")
    result = cluster.run("get", "key", "-", "--timeout-s", 15, check=False)
    assert value in read_segments(cluster, 0)
    assert result.stdout in (value, b"")
    assert_promise(result.stdout == value, result)
