"""P1, P53, rule S: a salvage has lost the record of a payload that the garbage collection of 0244dab has moved."""

import shutil

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.status_codes import CORRUPTED
from cluster.stored_testbeds import MOVED_VALUE, restore_testbed
from promises.faults import apply_faults
from promises.stores import read_segments
from promises.test_salvaged_journal_gap import HOLDER, OTHERS, declare_others_lost
from promises.test_truncated_entries_limits import read_survivors

COMMITTED_SURVIVOR = b"\x0f\x00\x02\x03key"  # Kind 15, group 0, index 2 and the key.


def lose_index_and_other_copies(cluster):
    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    shutil.rmtree(cluster.directory / f"node-{HOLDER}/data/index", ignore_errors=True)
    declare_others_lost(cluster)


def lose_index_and_other_copies_before_the_upgrade(cluster):
    shutil.rmtree(cluster.directory / f"node-{HOLDER}/data/index")
    for node in OTHERS:
        shutil.rmtree(cluster.directory / f"node-{node}/data")
    with cluster.start_command("cluster", "start", cluster.directory) as start:
        wait_until(lambda: b"1 groups" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")
        assert start.wait() == 0


@pytest.mark.parametrize(
    "has_index_at_upgrade",
    [True, pytest.param(False, marks=mark_known_issue("only the lost index had the checksum of the survivor"))],
)
def test_declare_lost_serves_an_intact_old_survivor(unstarted_cluster, has_index_at_upgrade):
    cluster = unstarted_cluster
    with restore_testbed(cluster, "moved-payload"):
        if has_index_at_upgrade:
            cluster.start()
            wait_until(lambda: COMMITTED_SURVIVOR in read_survivors(cluster), "the node rewrites the survivor", 30)
            lose_index_and_other_copies(cluster)
        else:
            lose_index_and_other_copies_before_the_upgrade(cluster)
        result = cluster.run("get", "key", "-", "--timeout-s", 15, check=False)
        assert MOVED_VALUE in read_segments(cluster, HOLDER)
        assert result.stdout in (MOVED_VALUE, b"")
        assert_promise(result.stdout == MOVED_VALUE, result)


def test_declare_lost_quarantines_an_old_survivor_without_a_checksum(unstarted_cluster):
    cluster = unstarted_cluster
    with restore_testbed(cluster, "moved-payload"):
        lose_index_and_other_copies_before_the_upgrade(cluster)
        assert cluster.run("get", "key", "-", check=False).returncode == CORRUPTED
        (version,) = cluster.run_json("quarantine", "list", "key")["versions"]
        assert (version["cause"], version["has_payload"]) == ("unverified", True)
        assert cluster.run_json("quarantine", "restore", "--prefix", "key")["versions"][0]["outcome"] == "unverified"
        cluster.run("quarantine", "restore", "key")
        assert cluster.get_object("key") == MOVED_VALUE
