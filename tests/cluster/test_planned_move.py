"""A drain does not lower the redundancy."""

import os

from cluster.harness import wait_until

OBJECT_BYTES = 1 << 20


def get_row(cluster):
    return cluster.run_json("locate", "any key")


def test_any_rack_may_stop_during_a_throttled_drain(start_cluster):
    cluster = start_cluster(nodes=6, racks=3, groups=1)
    for index in range(20):
        cluster.put_object(f"clip-{index}", os.urandom(OBJECT_BYTES))
    cluster.wait_until_clean()
    voters = get_row(cluster)["voters"]
    drained_node = next(node for node in voters if node != get_row(cluster)["primary"])
    cluster.run("throttle", 10_000)
    cluster.run("drain", f"node:{drained_node}")

    def has_incomplete_successor():
        members = cluster.run_json("explain", 0)["members"]
        return any(member.get("missing_count", 0) > 1 and "following" in member["description"] for member in members)

    wait_until(has_incomplete_successor, "the successor follows the log and lacks payloads")
    for rack in range(3):
        wait_until(lambda: cluster.run("ok-to-stop", f"rack:{rack}", check=False).returncode == 0, "an approval")
        assert get_row(cluster)["voters"] == voters
    cluster.run("throttle", 0)
    wait_until(lambda: not cluster.run("safe-to-destroy", f"node:{drained_node}", check=False).returncode, "the end")
    assert drained_node not in get_row(cluster)["voters"]
