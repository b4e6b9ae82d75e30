"""A changed limit on recovery applies at once."""

import os

from cluster.harness import wait_until
from cluster.known_issues import assert_promise


def test_removing_a_low_throttle_resumes_recovery(start_cluster):
    cluster = start_cluster(nodes=3, groups=4)
    for index in range(8):
        cluster.put_object(f"clip-{index}", os.urandom(2**20))
    cluster.run("throttle", 50)  # One request then costs 20 minutes or more.
    cluster.replace_disk(0)
    cluster.wait_for_node(0, generation=2)
    wait_until(lambda: cluster.run_json("status")["missing_count"] == 8, "node 0 has the records")
    cluster.run("throttle", 0)
    result = cluster.run("wait-clean", "--timeout-s", 100, check=False)
    assert_promise(result.returncode == 0, result.stderr)
