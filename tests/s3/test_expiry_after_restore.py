"""The lifecycle cursors may be restored from a later backup than the groups that they follow."""

import pytest

from cluster.bulk_client import make_keys
from cluster.harness import wait_until
from cluster.index_servers import put_keys
from promises.test_index_after_loss import restore_site, save_site
from s3.endpoint import run_gateway
from s3.test_lifecycle import SHORT_DAYS, list_keys
from s3.test_lifecycle_changes import put_rules

STATE_KEY = ".s3/t/000"  # Of the only group's cursors.


def wait_for_expiry(s3, key):
    s3.put_object(Bucket="clips", Key=key, Body=b"")
    wait_until(lambda: key not in list_keys(s3, "clips"), f"the expiry of {key}", timeout_s=30)


@pytest.mark.long
def test_objects_below_the_restored_cursor_expire(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    save_site_with_rule(cluster)
    with run_gateway(cluster, *SHORT_DAYS) as (endpoint, _):
        put_keys(cluster, make_keys(3000, 8))
        for key in ("clip-1", "clip-2"):
            wait_for_expiry(endpoint.create_client(), key)
    later_state = cluster.get_object(STATE_KEY)
    restore_site(cluster)
    cluster.put_object(STATE_KEY, later_state)
    with run_gateway(cluster, *SHORT_DAYS) as (endpoint, _):
        wait_for_expiry(endpoint.create_client(), "clip-3")


def save_site_with_rule(cluster):
    with run_gateway(cluster) as (endpoint, _):
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        put_rules(s3, clip=1)
    save_site(cluster)
    cluster.apply_fault("kill", "gateway")
