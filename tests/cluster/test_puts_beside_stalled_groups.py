"""P14, P34: the uncommitted puts of unavailable groups do not block the puts of a primary's other groups."""

import concurrent.futures
import os

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4
from cluster.status_codes import OK
from promises.markers import requires_rounds

PAYLOAD = os.urandom(128 * 1024)  # The largest inline payload.


def list_keys_of_node_0(cluster):
    """Returns the keys whose primary is node 0: first those with node 1 as a voter, then the others."""
    keys = make_keys(1500, 20)
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        rows = dict(zip(keys, pool.map(lambda key: cluster.run_json("locate", key.decode()), keys), strict=True))
    voters = {key: row["voters"] for key, row in rows.items() if row["primary"] == 0}
    return [key for key in voters if 1 in voters[key]], [key for key in voters if 1 not in voters[key]]


@requires_rounds
def test_serving_groups_accept_puts_beside_stalled_groups():
    with create_cluster_on_ext4(dict.fromkeys(range(4), 32)) as cluster:
        cluster.start(nodes=4, racks=4, groups=1024)
        cluster.wait_until_clean()
        serving_keys, stalled_keys = list_keys_of_node_0(cluster)
        with BulkClient(cluster, 3) as stalled_client, BulkClient(cluster, 15) as client:
            for monitor in range(3):
                cluster.apply_fault("kill", f"monitor:{monitor}")
            for node in (2, 3):
                cluster.apply_fault("kill", f"node:{node}")
            run_requests(lambda key: stalled_client.put_object(key, PAYLOAD), stalled_keys, False, thread_count=128)
            assert client.put_object(serving_keys[0], b"small") == OK
            results = run_requests(lambda key: client.put_object(key, PAYLOAD), serving_keys[:8], thread_count=8)
            assert_promise(set(results) == {OK}, count_codes(results))
