"""The alert for nearly full disks ends after its remedy."""

import os

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.deployment import Deployment
from cluster.full_stores import wait_for_promise
from cluster.harness import REPOSITORY, wait_until
from cluster.status_codes import OK
from install.test_monitoring import evaluate_rules

CAPACITY_BYTES = 300_000_000
STORED_BYTES = 255_000_000
METRICS_PORTS = range(10_000, 10_003)


def is_alert_firing(deployment):
    return "KaskadeDiskNearlyFull" in evaluate_rules(deployment, REPOSITORY / "packaging/alerts.yml", METRICS_PORTS)


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_alert_ends_after_deletes(has_trigger):
    """The control stores the same bytes in blobs, whose files are deleted."""
    payload = os.urandom(100_000 if has_trigger else 2_000_000)
    keys = make_keys(STORED_BYTES // len(payload), 16)
    with Deployment() as deployment:
        deployment.create(group_count=48, node_count=3)
        deployment.start_etcd()
        deployment.start_monitors()
        for node, port in enumerate(METRICS_PORTS):
            metrics_address = f"{deployment.host}:{port}"
            deployment.start_node(node, "--capacity-bytes", CAPACITY_BYTES, "--metrics-address", metrics_address)
        deployment.wait_until_clean()
        with BulkClient(deployment) as client:
            assert set(run_requests(lambda key: client.put_object(key, payload), keys, thread_count=4)) == {OK}
            wait_until(lambda: is_alert_firing(deployment), "the alert fires")
            assert set(run_requests(client.delete_object, keys[0::5] + keys[1::5])) == {OK}
        wait_for_promise(lambda: not is_alert_firing(deployment), "the alert fires with 51% of live data", timeout_s=45)
