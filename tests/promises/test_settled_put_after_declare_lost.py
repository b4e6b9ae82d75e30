"""The voters that committed the refusal of a put are destroyed, and the former primary still holds that put."""

import contextlib
import signal

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import pause_process
from cluster.status_codes import NO_SPACE, NOT_FOUND, OUTCOME_UNKNOWN
from promises.faults import apply_faults, send_signal
from promises.test_lost_write import get_voters
from promises.test_salvaged_journal_gap import read_segments

KEY = "refused-key"


@contextlib.contextmanager
def interrupt_put(cluster, tmp_path, timeout_s=20):
    """Kills all voters once only the primary has appended a put. Yields its paused client, and the former voters."""
    cluster.put_object("clip", b"value")
    cluster.wait_until_clean()
    primary, *followers = get_voters(cluster)
    (tmp_path / "value").write_bytes(b"refused value")
    send_signal(cluster, signal.SIGSTOP, *followers)
    with cluster.start_command("put", KEY, tmp_path / "value", "--timeout-s", timeout_s) as put:
        wait_until(lambda: KEY.encode() in read_segments(cluster, primary), "the primary appends the put")
        pause_process(put.pid)  # Its retry must arrive after the disks have filled.
        try:
            apply_faults(cluster, "kill", primary, *followers)
            yield put, primary, followers
        finally:
            put.send_signal(signal.SIGCONT)


def fill_disks(cluster, nodes):
    apply_faults(cluster, "fill-disk", *nodes)
    for node in nodes:
        cluster.wait_for_node(node, up=True, full=True)


def assert_result_outlives_declare_lost(cluster, put_code, destroyed_nodes):
    apply_faults(cluster, "kill", *destroyed_nodes)
    apply_faults(cluster, "wipe", *destroyed_nodes)
    cluster.apply_fault("restart", "all")
    wait_until(lambda: b"1 groups restart" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")
    result = cluster.run("get", KEY, "-", check=False)
    assert_promise(put_code != NO_SPACE or result.returncode == NOT_FOUND, (put_code, result.stdout))


@pytest.mark.parametrize("has_primary_caught_up", [True, False])
def test_declare_lost_omits_a_put_that_full_disks_refused(start_cluster, tmp_path, has_primary_caught_up):
    cluster = start_cluster(nodes=3, groups=1)
    with interrupt_put(cluster, tmp_path) as (put, primary, followers):
        apply_faults(cluster, "restart", *followers)
        fill_disks(cluster, followers)
    assert put.returncode in (NO_SPACE, OUTCOME_UNKNOWN)
    assert cluster.run("head", KEY, check=False).returncode == NOT_FOUND
    if has_primary_caught_up:
        apply_faults(cluster, "restart", primary)
        apply_faults(cluster, "heal", *followers)
        cluster.wait_until_clean()
    assert_result_outlives_declare_lost(cluster, put.returncode, followers)


def test_declare_lost_omits_a_refused_put_of_a_released_member(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, racks=4, groups=1)
    with interrupt_put(cluster, tmp_path) as (put, primary, followers):
        apply_faults(cluster, "restart", *followers)
        cluster.run("drain", f"node:{primary}")

        def is_primary_released():
            row = cluster.run_json("locate", KEY)
            return len(row["voters"]) == 3 and primary not in row["voters"] + row["past_members"]

        wait_until(is_primary_released, f"the row does not name node {primary}")
        voters = get_voters(cluster)
        fill_disks(cluster, voters)
    assert put.returncode in (NO_SPACE, OUTCOME_UNKNOWN)
    assert_result_outlives_declare_lost(cluster, put.returncode, voters)
