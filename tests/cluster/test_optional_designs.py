"""Stand-in voters."""

from cluster.harness import wait_until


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


def test_groups_outlive_a_second_failure_right_after_their_stand_ins_vote(start_cluster):
    cluster = start_cluster(nodes=8, racks=4, groups=4, eviction_delay_ms=500)
    with cluster.run_verified_load(preload_objects=40_000, sizes=[{"bytes": 16}]):
        cluster.apply_fault("kill", "rack:0")

        def get_row_with_stand_in():
            rows = [row for row in cluster.explain_groups(4) if any(node % 4 == 0 for node in row["targets"])]
            return rows[0] if all(row["stand_in"] in row["voters"] for row in rows) else None

        row = wait_until(get_row_with_stand_in, "every stand-in is a voter")
        cluster.apply_fault("kill", f"node:{row['primary']}")
        cluster.wait_for_node(row["primary"], up=False)
        cluster.put_object("new", b"new payload")
        cluster.apply_fault("restart", "all")
        cluster.wait_until_clean()
    assert cluster.get_object("new") == b"new payload"
