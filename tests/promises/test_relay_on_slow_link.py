"""P23: gets of payloads that only a former member holds end, although that member's link is slow."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults
from promises.test_former_members import put_objects


def test_gets_succeed_through_a_former_member_with_a_slow_link(start_cluster):
    cluster = start_cluster(groups=1)
    objects = put_objects(cluster, 4, 8_000_000)  # They take 13 s on the link.
    former_voter = cluster.run_json("locate", "key")["voters"][2]
    target = f"node:{former_voter}"
    apply_faults(cluster, "kill", former_voter)
    cluster.run("drain", target)
    wait_until(lambda: cluster.run("safe-to-destroy", target, check=False).returncode == 0, "the move")
    cluster.run("throttle", 1000)  # The disks fail faster than their payloads are copied.
    for node in cluster.run_json("locate", "key")["voters"]:
        cluster.replace_disk(node)
        cluster.wait_for_node(node, up=True, generation=2)
        wait_until(lambda: b"learner" not in cluster.run("locate", "key").stdout, "the promotion")
        wait_until(lambda: cluster.run("explain", 0).stdout.count(b", following node") == 2, "3 voters")
    apply_faults(cluster, "restart", former_voter)
    cluster.wait_for_node(former_voter, up=True)
    cluster.apply_fault("limit-link", target, mbit_per_s=20)
    time.sleep(0.5)  # The node reads its injected faults periodically.
    cluster.run("throttle", 0)
    with ThreadPoolExecutor(len(objects)) as executor:
        results = list(executor.map(lambda key: cluster.run("get", key, "-", "--timeout-s", 25, check=False), objects))
    missing_counts = [member.get("missing_count") for member in cluster.run_json("explain", 0)["members"]]
    codes = [result.returncode for result in results]
    assert_promise([result.stdout for result in results] == list(objects.values()), (codes, missing_counts))
