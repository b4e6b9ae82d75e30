"""A voter that cannot catch up for lack of space must not make the monitors commit epochs without end."""

import time

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import PAYLOAD, put_past_full_voter
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, fill_file_system, get_data_directory
from cluster.status_codes import OK
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.test_full_voter import FULL_NODE, put_objects

OBSERVATION_S = 65  # The probation of the restarted node, `full_voter_timeout`, and 10 s.
MAX_EPOCH_COUNT = 15


@requires_rounds
def test_stuck_voter_causes_few_epochs():
    keys = make_keys(9000, 600)
    with create_cluster_on_ext4({FULL_NODE: 100}) as cluster:
        cluster.start(nodes=3, groups=1)
        for action in ("stop", "restart"):  # Another node then leads.
            apply_faults(cluster, action, FULL_NODE)
        put_objects(cluster, keys[:3000])
        cluster.wait_until_clean()
        directory = get_data_directory(cluster, FULL_NODE)
        wait_until(lambda: fill_file_system(directory) and cluster.get_node_status(FULL_NODE)["full"], "a full disk")
        with BulkClient(cluster) as client:
            put_past_full_voter(keys[3000:], lambda key: client.put_object(key, PAYLOAD))
            assert set(run_requests(client.delete_object, keys[::3])) == {OK}
        first_count = cluster.read_log("monitor-0").count(" by monitor ")
        for _ in range(OBSERVATION_S):
            fill_file_system(directory)
            time.sleep(1)
        epoch_count = cluster.read_log("monitor-0").count(" by monitor ") - first_count
        voters = cluster.run_json("locate", "key")["voters"]
        assert_promise(epoch_count <= MAX_EPOCH_COUNT, f"{epoch_count} epochs; the voters are {voters}")
