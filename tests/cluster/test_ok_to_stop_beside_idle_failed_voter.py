"""`ok-to-stop` approves no rack whose idle groups have another voter that has just failed."""

import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.status_codes import CONDITION_FAILED, OK


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_puts_continue_after_an_approved_stop(start_cluster, has_trigger):
    cluster = start_cluster(groups=12)
    for action in ["ignore-peers", "block-disk"] * 3 if has_trigger else ["heal"]:
        cluster.wait_until_clean()
        time.sleep(2)
        cluster.apply_fault(action, "node:0")
        time.sleep(3)
        is_approved = cluster.run("ok-to-stop", "node:1", "node:4", check=False).returncode == OK
        assert is_approved or has_trigger
        if is_approved:
            cluster.apply_fault("stop", "rack:1")
            with BulkClient(cluster, timeout_s=6) as client:
                results = run_requests(lambda key: client.put_object(key, b"value"), make_keys(16, 8))
            assert_promise(set(results) == {OK}, (action, count_codes(results)))
        cluster.apply_fault("restart", "all")


def test_voter_whose_disk_has_just_hung_is_not_relied_on(start_cluster):
    cluster = start_cluster(nodes=3, groups=4)
    cluster.run("ok-to-stop", "node:1")
    time.sleep(2)  # Node 0 has synced the epochs of that command.
    cluster.apply_fault("block-disk", "node:0")
    result = cluster.run("ok-to-stop", "node:1", check=False)
    assert_promise(result.returncode == CONDITION_FAILED, result)
