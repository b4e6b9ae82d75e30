"""The two voters that committed the refusal of a put are destroyed, and the former primary still holds that put."""

import signal

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import NO_SPACE, NOT_FOUND, OUTCOME_UNKNOWN
from promises.faults import apply_faults, send_signal
from promises.test_salvaged_journal_gap import read_segments

KEY = "refused-key"


@pytest.mark.parametrize("has_primary_caught_up", [True, False])
def test_declare_lost_omits_a_put_that_full_disks_refused(start_cluster, tmp_path, has_primary_caught_up):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("clip", b"value")
    cluster.wait_until_clean()
    primary = cluster.run_json("locate", KEY)["primary"]
    followers = [node for node in range(3) if node != primary]
    (tmp_path / "value").write_bytes(b"refused value")
    send_signal(cluster, signal.SIGSTOP, *followers)
    with cluster.start_command("put", KEY, tmp_path / "value", "--timeout-s", 20) as put:
        wait_until(lambda: KEY.encode() in read_segments(cluster, primary), "the primary appends the put")
        put.send_signal(signal.SIGSTOP)  # Its retry must arrive after the disks have filled.
        try:
            apply_faults(cluster, "kill", primary, *followers)
            apply_faults(cluster, "restart", *followers)
            apply_faults(cluster, "fill-disk", *followers)
            for node in followers:
                cluster.wait_for_node(node, up=True, full=True)
        finally:
            put.send_signal(signal.SIGCONT)
        put_code = put.wait()
    assert put_code in (NO_SPACE, OUTCOME_UNKNOWN)
    assert cluster.run("head", KEY, check=False).returncode == NOT_FOUND
    if has_primary_caught_up:
        apply_faults(cluster, "restart", primary)
        apply_faults(cluster, "heal", *followers)
        cluster.wait_until_clean()
    apply_faults(cluster, "kill", *followers)
    apply_faults(cluster, "wipe", *followers)
    cluster.apply_fault("restart", "all")
    wait_until(lambda: b"1 groups restart" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")
    result = cluster.run("get", KEY, "-", check=False)
    assert_promise(put_code == OUTCOME_UNKNOWN or result.returncode == NOT_FOUND, (put_code, result.stdout))
