"""A catch-up ends on a slow link that carries one of its ordinary pages well within the request timeout."""

import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.markers import requires_rounds


def put_empty_objects(client, keys):
    results = run_requests(lambda key: client.put_object(key, b""), keys)
    assert set(results) <= {OK}, count_codes(results)


@pytest.mark.parametrize("burst_count", [0, 300])
def test_returning_voter_catches_up_after_a_burst_of_writes(start_cluster, burst_count):
    burst_keys = [b"burst-%d" % index for index in range(burst_count)]
    # 8 MB of records take 7 s on the link.
    assert_catch_up_ends(start_cluster(nodes=3, groups=1), 4000, burst_keys, burst_delay_s=2, timeout_s=30)


@requires_rounds
def test_returning_voter_catches_up_in_12_groups_after_a_burst_of_writes(start_cluster):
    burst_keys = [b"burst-%d" % (index % 200) for index in range(3000)]
    # 32 MB of records take 26 s on the link, and the enlarged pages of all groups together take up to 20 s.
    assert_catch_up_ends(start_cluster(nodes=3, groups=12), 16_000, burst_keys, burst_delay_s=6, timeout_s=110)


def assert_catch_up_ends(cluster, key_count, burst_keys, burst_delay_s, timeout_s):
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    voter = next(node for node in reversed(row["voters"]) if node != row["primary"])
    target = f"node:{voter}"
    with BulkClient(cluster) as client:
        cluster.apply_fault("isolate", target)
        cluster.wait_for_node(voter, up=False)
        put_empty_objects(client, make_keys(key_count, 2000))
        cluster.apply_fault("limit-link", target, mbit_per_s=10)
        for direction in ("in", "out"):
            cluster.apply_fault("heal", target, direction=direction)
        cluster.wait_for_node(voter, up=True)
        time.sleep(burst_delay_s)
        put_empty_objects(client, burst_keys)
    result = cluster.run("wait-clean", f"--timeout-s={timeout_s}", check=False)
    assert_promise(result.returncode == 0, cluster.run("explain", 0, check=False).stdout.decode())
