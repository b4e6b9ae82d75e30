"""`ok-to-stop` approves no rack whose idle groups have another voter that has just failed."""

import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from cluster.status_codes import OK


@pytest.mark.long
@parametrize_trigger(mark_known_issue("the reports of an idle group rest on no recent sync", is_certain=False))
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
