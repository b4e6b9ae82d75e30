"""The operator's commands on data of release 0.2.0 that the upgrade has not converted yet."""

import pytest

from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.releases import requires_release
from cluster.status_codes import CONDITION_FAILED, OK
from cluster.test_upgrade import get_cluster_version, upgrade_monitors, upgrade_rack
from s3 import recovery
from s3.endpoint import Endpoint, count_routed_records, run_gateway
from s3.stored_uploads import FAST_SWEEP, NO_SWEEP
from s3.test_upgrade import upgrade_servers
from s3.test_upgraded_data import start_index_servers

pytestmark = [requires_release, pytest.mark.long]


def test_put_that_is_quarantined_behind_a_converted_object_is_no_conflict(select_release, start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    recovery.put_parts(s3, "clips", "clip", [b"older"])
    upgrade_servers(cluster, select_release)
    cluster.apply_fault("kill", "gateway")
    cluster.run("finish-upgrade", "--yes")
    with recovery.lose_writes(cluster), run_gateway(cluster, NO_SWEEP) as (endpoint, _):
        endpoint.create_client().put_object(Bucket="clips", Key="clip", Body=b"newest")
    with run_gateway(cluster, *FAST_SWEEP) as (endpoint, _):
        wait_until(lambda: count_routed_records(cluster, "r") == 1, "the conversion of the older object")
        recovery.return_disk(cluster, 2)
        assert recovery.run_restore(cluster, "--prefix", ".s3/o/")[0] == OK
        assert recovery.read_object(endpoint.create_client(), "clips", "clip") == b"newest"


def test_index_servers_hide_no_key_with_the_group_local_prefix(select_release):
    key = b"\xff\xffkaskade-local/name12345678".decode(errors="surrogateescape")
    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=4)
        deployment.put_object(key, b"value")
        select_release("new")
        upgrade_monitors(deployment)
        for rack in range(3):
            upgrade_rack(deployment, rack)
        wait_until(lambda: get_cluster_version(deployment) == 2, "cluster version 2")
        start_index_servers(deployment)
        assert b"name12345678" in deployment.run("ls").stdout
        result = deployment.run("finish-upgrade", "--yes", check=False)
        assert result.returncode == CONDITION_FAILED and b"name12345678 has the prefix" in result.stderr, result
