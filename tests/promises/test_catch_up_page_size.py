"""A catch-up ends on a slow link that carries one of its ordinary pages well within the request timeout."""

import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.status_codes import OK


def put_empty_objects(client, keys):
    results = run_requests(lambda key: client.put_object(key, b""), keys)
    assert set(results) <= {OK}, count_codes(results)


@pytest.mark.parametrize("burst_count", [0, 300])
def test_returning_voter_catches_up_after_a_burst_of_writes(start_cluster, burst_count):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    voter = next(node for node in reversed(row["voters"]) if node != row["primary"])
    target = f"node:{voter}"
    with BulkClient(cluster) as client:
        cluster.apply_fault("isolate", target)
        cluster.wait_for_node(voter, up=False)
        put_empty_objects(client, make_keys(4000, 2000))  # 8 MB of records, which take 7 s on the link.
        cluster.apply_fault("limit-link", target, mbit_per_s=10)
        for direction in ("in", "out"):
            cluster.apply_fault("heal", target, direction=direction)
        cluster.wait_for_node(voter, up=True)
        time.sleep(2)
        put_empty_objects(client, [b"burst-%d" % index for index in range(burst_count)])
    result = cluster.run("wait-clean", "--timeout-s=30", check=False)
    assert_promise(result.returncode == 0, cluster.run("explain", 0, check=False).stdout.decode())
