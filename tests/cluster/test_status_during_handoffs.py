"""Primaries move to their preferred nodes after a drain. No process fails, and every group serves."""

from cluster.harness import wait_until
from cluster.known_issues import assert_promise


def test_status_lists_no_unavailable_group_during_handoffs(start_cluster):
    cluster = start_cluster(groups=256)
    cluster.wait_until_clean()
    cluster.run("drain", "node:0")
    cluster.wait_until_clean()

    def are_handoffs_done():
        status = cluster.run_json("status")
        assert_promise(status["unavailable_group_count"] == 0, status["first_unavailable_groups"])
        return status["handoff_count"] == 0

    wait_until(are_handoffs_done, "all primaries have moved")
