"""Without monitors, two running and current voters replace their primary, even if one of them is marked down."""

import time

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults


@pytest.mark.long
@parametrize_trigger(mark_known_issue("no follower wins a ballot with a voter that its map has down"))
def test_resumed_voter_takes_part_in_a_takeover(start_cluster, has_trigger):
    """In the control, the follower resumes before the monitors fail."""
    cluster = start_cluster(groups=1)
    with BulkClient(cluster, timeout_s=15) as client:
        assert client.put_object(b"key", b"first") == OK
        row = cluster.run_json("locate", "key")
        other_follower, paused_follower = [node for node in row["voters"] if node != row["primary"]]
        apply_faults(cluster, "pause", paused_follower)
        cluster.wait_for_node(paused_follower, up=False)
        assert client.put_object(b"key", b"second") == OK
        if not has_trigger:
            apply_faults(cluster, "resume", paused_follower)
            cluster.wait_until_clean()
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "resume", paused_follower)
        time.sleep(5)
        apply_faults(cluster, "block-disk", other_follower)
        assert client.put_object(b"key", b"third") == OK, "the resumed follower is no working voter"
        apply_faults(cluster, "heal", other_follower)
        time.sleep(2)
        apply_faults(cluster, "kill", row["primary"])
        assert_promise(client.get_object(b"key") == b"third", "two running voters serve no get")
        assert_promise(client.put_object(b"key", b"fourth") == OK, "two running voters commit no put")
