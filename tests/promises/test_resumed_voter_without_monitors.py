"""Without monitors, two running and current voters serve, even if one of them is marked down or has an old map."""

import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults


def pause_follower(cluster, client, index):
    """Returns the primary, the running follower, and the paused one, which is marked down."""
    assert client.put_object(b"key", b"first") == OK
    row = cluster.run_json("locate", "key")
    followers = [node for node in row["voters"] if node != row["primary"]]
    paused_follower = followers.pop(index)
    apply_faults(cluster, "pause", paused_follower)
    cluster.wait_for_node(paused_follower, up=False)
    assert client.put_object(b"key", b"second") == OK
    return row["primary"], followers[0], paused_follower


@pytest.mark.parametrize("follower_index", [0, 1])
def test_resumed_voter_takes_part_in_a_takeover(start_cluster, follower_index):
    cluster = start_cluster(groups=1)
    with BulkClient(cluster, timeout_s=15) as client:
        primary, other_follower, paused_follower = pause_follower(cluster, client, follower_index)
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "resume", paused_follower)
        time.sleep(5)
        apply_faults(cluster, "block-disk", other_follower)
        assert client.put_object(b"key", b"third") == OK, "the resumed follower is no working voter"
        apply_faults(cluster, "heal", other_follower)
        time.sleep(2)
        apply_faults(cluster, "kill", primary)
        assert_promise(client.get_object(b"key") == b"third", "two running voters serve no get")
        assert_promise(client.put_object(b"key", b"fourth") == OK, "two running voters commit no put")
        assert_promise(client.put_object(b"large", bytes(300_000)) == OK, "two running voters commit no large put")


@pytest.mark.long
@mark_known_issue("only the primary can release a follower from a down mark that it has confirmed")
def test_voter_resumes_after_the_primary_has_failed_with_the_monitors(start_cluster):
    cluster = start_cluster(groups=1)
    with BulkClient(cluster, timeout_s=15) as client:
        primary, _, paused_follower = pause_follower(cluster, client, 1)
        time.sleep(1)
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "kill", primary)
        apply_faults(cluster, "resume", paused_follower)
        assert_promise(client.put_object(b"key", b"third") == OK, "two running voters commit no put")


@pytest.mark.parametrize("change", ["restart", "split"])
def test_follower_that_missed_a_new_leader_gets_the_map_from_a_peer(start_cluster, change):
    """The other follower fails first, and a restarted primary retains no delta for the paused one."""
    cluster = start_cluster(groups=1)
    with BulkClient(cluster, timeout_s=15) as client:
        primary, _, paused_follower = pause_follower(cluster, client, 1)
        leader = f"monitor:{cluster.run_json('status')['leader_index']}"
        cluster.apply_fault("stop", leader)
        cluster.apply_fault("restart", leader)
        cluster.run("throttle", "1GB")
        if change == "split":
            cluster.run("split", "--all", "--force")
        else:
            apply_faults(cluster, "stop", primary)
            apply_faults(cluster, "restart", primary)
            cluster.wait_for_node(primary, up=True)
        assert client.put_object(b"key", b"third") == OK
        row = cluster.run_json("locate", "key")
        (other_follower,) = set(row["voters"]) - {row["primary"], paused_follower}
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "kill", other_follower)
        apply_faults(cluster, "resume", paused_follower)
        assert_promise(client.put_object(b"key", b"fourth") == OK, "two running voters commit no put")
