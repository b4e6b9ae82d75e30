"""Read leases and stand-in voters."""

import time

from cluster.harness import wait_until


def test_read_lease_delays_the_next_term_and_reads_stay_linearizable(start_cluster):
    lease_s = 3
    cluster = start_cluster(groups=3, read_lease_ms=lease_s * 1000)
    cluster.put_object("key", b"old")
    with cluster.run_verified_load("--read-policy=primary"):
        primary = cluster.run_json("locate", "key")["primary"]
        cluster.apply_fault("pause", f"node:{primary}")
        cluster.put_object("key", b"new")
        cluster.apply_fault("resume", f"node:{primary}")
        assert cluster.get_object("key") == b"new"
    cluster.wait_until_clean()

    # A listing is a primary read of every group. Without a valid lease it takes a new one.
    time.sleep(lease_s)
    primary = cluster.run_json("locate", "key")["primary"]
    start_time = time.monotonic()
    cluster.run("ls", "key")
    cluster.apply_fault("kill", f"node:{primary}")
    cluster.put_object("key", b"newest")
    assert time.monotonic() - start_time >= lease_s


def test_stand_in_votes_without_old_payloads_and_leaves_when_the_node_returns(start_cluster):
    cluster = start_cluster(groups=1, eviction_delay_ms=500)
    cluster.put_object("old", b"old payload")
    targets = cluster.run_json("locate", "old")["targets"]

    def wait_for_stand_in():
        def get_row_with_stand_in():
            row = cluster.run_json("locate", "old")
            return row if row["stand_in"] in row["voters"] else None

        return wait_until(get_row_with_stand_in, "a stand-in is a voter")

    cluster.apply_fault("kill", f"node:{targets[0]}")
    row = wait_for_stand_in()
    assert row["targets"] == targets and targets[0] in row["past_members"]
    assert cluster.run("wait-clean", "--timeout-s=3", check=False).returncode != 0
    members = {member["node"]: member for member in cluster.run_json("explain", 0)["members"]}
    assert members[row["stand_in"]]["missing_count"] == 1

    cluster.apply_fault("kill", f"node:{targets[1]}")
    cluster.put_object("new", b"new payload")
    assert cluster.get_object("old") == b"old payload"
    assert cluster.run_json("locate", "old")["targets"] == targets

    for target in targets[:2]:
        cluster.apply_fault("restart", f"node:{target}")
    cluster.wait_until_clean()
    wait_until(lambda: cluster.run_json("locate", "old")["stand_in"] is None, "the stand-in is removed")
    assert cluster.get_object("new") == b"new payload"
