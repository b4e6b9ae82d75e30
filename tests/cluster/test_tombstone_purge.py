"""Puts and deletes of long keys fill small stores with tombstones, whose space must return."""

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import delete_objects, wait_for_promise
from cluster.status_codes import OK
from promises.markers import requires_rounds


def churn_keys(cluster, batch_count):
    """Stops at the first refusal, and leaves no object."""
    with BulkClient(cluster) as client:
        for batch in range(batch_count):
            results = run_requests(lambda key: client.put_object(key, b""), make_keys(300, 2000, b"%d" % batch))
            delete_objects(client, results.get(OK, []))
            if set(results) != {OK}:
                return


def wait_until_no_node_is_full(cluster):
    def is_recovered():
        is_clean = cluster.run("wait-clean", "--timeout-s", 1, check=False).returncode == 0
        return is_clean and not any(node["full"] for node in cluster.get_nodes().values())

    wait_for_promise(is_recovered, "tombstones keep a node of an empty cluster full", timeout_s=10)


@requires_rounds
def test_equal_nodes_purge_their_tombstones(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=10_000_000)
    churn_keys(cluster, 40)
    wait_until_no_node_is_full(cluster)


def test_smaller_voter_catches_up_with_an_empty_group(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, eviction_delay_ms=60_000)
    cluster.apply_fault("stop", "node:2")
    churn_keys(cluster, 15)
    cluster.start(capacity_bytes=10_000_000)  # Applies only to the stopped node.
    wait_until_no_node_is_full(cluster)
