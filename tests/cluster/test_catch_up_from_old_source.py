"""P5, P13: an upgraded voter counts only after its catch-up, so that must not read the records that it already has."""

import time

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.deployment import Deployment
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.releases import requires_release
from cluster.status_codes import OK
from cluster.test_restore_beside_unfinished_catch_up import count_copied_records
from promises.markers import requires_rounds

KEY_COUNT = 60_000
MISSED_KEY_COUNT = 20_000  # More than a group keeps results for.


@requires_release
@requires_rounds
@mark_known_issue("a source of 0244dab cannot prove the voter's last request", is_certain=False)
def test_upgraded_voter_copies_only_the_records_that_it_missed(select_release):
    keys = make_keys(KEY_COUNT, 16)
    with Deployment() as deployment:
        deployment.create(group_count=1, node_count=3)
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(3):
            deployment.start_node(node)
        deployment.wait_until_clean()
        select_release("new")
        deployment.run("maintenance", "on")
        primary = deployment.run_json("locate", "key")["primary"]
        with BulkClient(deployment) as client:
            assert set(run_requests(lambda key: client.put_object(key, b"old"), keys)) == {OK}
            deployment.stop_processes(f"node-{primary}")
            assert set(run_requests(lambda key: client.put_object(key, b"new"), keys[:MISSED_KEY_COUNT])) == {OK}
            time.sleep(12)  # The source drops the older results with the next write.
            assert client.put_object(keys[0], b"newest") == OK
        metrics_address = f"{deployment.host}:9200"
        deployment.start_node(primary, "--metrics-address", metrics_address)
        deployment.wait_for_node(primary, up=True)
        deployment.wait_until_clean()
        copied_count = count_copied_records(metrics_address)
        assert_promise(copied_count < KEY_COUNT, f"{copied_count} records were copied")
