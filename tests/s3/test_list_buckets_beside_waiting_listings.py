"""ListBuckets needs only the index of buckets, so listings that wait for an unavailable group must not block it."""

import contextlib
import time

from cluster.known_issues import assert_promise
from promises.faults import apply_faults
from s3.endpoint import format_header, get_outcome, run_gateway

MEMORY_BUDGET_MIB = 341  # The default in a container of 1 GiB. It admits 10 listings.


def test_list_buckets_succeeds_beside_listings_that_wait_for_a_group(start_cluster):
    cluster = start_cluster(nodes=12, groups=64, s3=True)
    with run_gateway(cluster, "--memory-budget-mib", MEMORY_BUDGET_MIB) as (endpoint, _):
        client = endpoint.create_client()
        client.create_bucket(Bucket="clips")
        cluster.wait_until_clean()
        voters = cluster.run_json("locate", "key")["voters"][:2]
        apply_faults(cluster, "pause", *voters)
        for node in voters:
            cluster.wait_for_node(node, up=False)
        assert get_outcome(client.list_buckets) == "OK"
        target = "/clips?list-type=2"
        with contextlib.ExitStack() as stack:
            for _ in range(10):
                connection = stack.enter_context(endpoint.connect())
                connection.sendall(format_header("GET", target, endpoint.sign_request("GET", target, {})[0]))
            time.sleep(0.5)
            start_time = time.monotonic()
            outcome = get_outcome(client.list_buckets)
            duration_s = time.monotonic() - start_time
        apply_faults(cluster, "resume", *voters)
    assert_promise(outcome == "OK" and duration_s < 10, f"ListBuckets: {outcome} after {duration_s:.1f} s")
