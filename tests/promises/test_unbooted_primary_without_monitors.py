"""P10: without monitors, a restarted node that cannot boot does not stall the puts of the groups that it led."""

import time

from cluster.bulk_client import BulkClient
from cluster.status_codes import OK
from promises.faults import apply_faults, apply_monitor_faults

RESTARTED_NODE = 1
GROUP_COUNT = 96
CANDIDATE_KEY_COUNT = 1000
PROBED_GROUP_COUNT = 8


def find_keys_of_primary(cluster, node):
    """Returns one key of each of PROBED_GROUP_COUNT groups that `node` leads."""
    keys_by_group = {}
    for index in range(CANDIDATE_KEY_COUNT):
        row = cluster.run_json("locate", f"key-{index}")
        if row["primary"] == node:
            keys_by_group[row["group"]] = b"key-%d" % index
        if len(keys_by_group) == PROBED_GROUP_COUNT:
            return list(keys_by_group.values())
    raise AssertionError(f"node {node} leads only the groups {list(keys_by_group)}")


def test_puts_continue_beside_an_unbooted_primary(start_cluster):
    """The slow syncs raise the hedge delay, so that no refusal of the restarted node is overdue."""
    cluster = start_cluster(groups=GROUP_COUNT, sync_delay_ms=30)
    keys = find_keys_of_primary(cluster, RESTARTED_NODE)
    with BulkClient(cluster, timeout_s=8) as client:
        for index in range(100):
            assert client.put_object(b"key-%d" % index, b"first") == OK
        apply_monitor_faults(cluster, "kill")
        apply_faults(cluster, "kill", RESTARTED_NODE)
        time.sleep(1)
        apply_faults(cluster, "restart", RESTARTED_NODE)
        time.sleep(2)
        for key in keys:
            assert client.put_object(key, b"second") == OK, key
            assert client.get_object(key) == b"second", key
        assert cluster.is_running(f"node-{RESTARTED_NODE}")
