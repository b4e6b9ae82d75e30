"""P23: gets of payloads that only a former member holds end, although that member's link is slow."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from promises.test_former_members import leave_payloads_on_former_member, put_objects


def test_gets_succeed_through_a_former_member_with_a_slow_link(start_cluster):
    cluster = start_cluster(groups=1)
    objects = put_objects(cluster, 4, 8_000_000)  # They take 13 s on the link.
    former_voter = leave_payloads_on_former_member(cluster)
    cluster.apply_fault("limit-link", f"node:{former_voter}", mbit_per_s=20)
    time.sleep(0.5)  # The node reads its injected faults periodically.
    cluster.run("throttle", 0)
    with ThreadPoolExecutor(len(objects)) as executor:
        results = list(executor.map(lambda key: cluster.run("get", key, "-", "--timeout-s", 25, check=False), objects))
    missing_counts = [member.get("missing_count") for member in cluster.run_json("explain", 0)["members"]]
    codes = [result.returncode for result in results]
    assert_promise([result.stdout for result in results] == list(objects.values()), (codes, missing_counts))


def test_primary_keeps_relaying_while_the_former_member_postpones_its_release(start_cluster):
    """The member dies before the commit notice of the put, so its blob is unused, and a read postpones the release."""
    cluster = start_cluster(groups=1)
    put_objects(cluster, 1, 100)  # Waits for the start of all voters, so that the kill closely follows the next put.
    [(key, data)] = put_objects(cluster, 1, 32_000_000).items()  # It takes 13 s on the link.
    former_voter = leave_payloads_on_former_member(cluster)
    cluster.apply_fault("limit-link", f"node:{former_voter}", mbit_per_s=20)
    time.sleep(0.5)  # The node reads its injected faults periodically.
    result = cluster.run("get", key, "-", "--timeout-s", 25, check=False)
    assert_promise(result.stdout == data, (result.returncode, result.stderr))
