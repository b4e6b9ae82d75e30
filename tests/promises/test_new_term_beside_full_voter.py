"""A full voter that is far behind delays no put, also at the start of a term."""

import functools

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.full_stores import PAYLOAD, put_past_full_voter
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults

FULL_NODE = 2


@pytest.mark.long
def test_put_is_not_delayed_in_a_new_term(start_cluster):
    keys = make_keys(8000, 1000)
    cluster = start_cluster(nodes=3, groups=1)
    apply_faults(cluster, "stop", FULL_NODE)
    cluster.start(capacity_bytes=10_000_000)  # Applies only to the stopped node.
    cluster.wait_until_clean()
    with BulkClient(cluster) as client:
        put_past_full_voter(keys, functools.partial(client.put_object, data=PAYLOAD))
    cluster.wait_for_node(FULL_NODE, up=True, full=True)
    cluster.put_object("old-term", PAYLOAD)
    primary = cluster.run_json("locate", "key")["primary"]
    apply_faults(cluster, "pause", primary)  # A restart would give it the small capacity too.
    wait_until(lambda: cluster.run_json("locate", "key")["primary"] == 1 - primary, "the other large voter leads")
    apply_faults(cluster, "resume", primary)
    cluster.run("rm", "old-term")  # The new term commits entries.
    result = cluster.run("put", "new-term", "-", "--timeout-s", 1, stdin=PAYLOAD, check=False)
    cluster.put_object("after-delay", PAYLOAD)
    assert_promise(result.returncode == OK, result.stderr)
