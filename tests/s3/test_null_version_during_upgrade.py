"""Objects from before versioning, while the nodes or the gateway still run release 0.3.0."""

from cluster.harness import wait_until
from cluster.releases import requires_release_030, upgrade_monitors
from cluster.test_upgrade import get_cluster_version
from cluster.test_upgrade_from_030 import restart_target
from s3.endpoint import MIB, Endpoint, generate_bytes, run_gateway
from s3.test_versioning import enable_versioning, read_object

pytestmark = requires_release_030

DATA = generate_bytes(2 * MIB)


def test_object_is_copied_at_version_3_and_moves_at_version_4(select_release, start_cluster):
    select_release("0.3.0")
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    old_s3 = Endpoint.from_cluster(cluster).create_client()
    old_s3.create_bucket(Bucket="clips")
    for key in ("copied", "moved"):
        old_s3.put_object(Bucket="clips", Key=key, Body=DATA)
    enable_versioning(old_s3, "clips")
    select_release("new")
    marker_ids = {}
    with run_gateway(cluster) as (endpoint, _):
        marker_ids["copied"] = endpoint.create_client().delete_object(Bucket="clips", Key="copied")["VersionId"]
    upgrade_monitors(cluster, select_release)
    for node in range(3):
        restart_target(cluster, f"node:{node}")
    wait_until(lambda: get_cluster_version(cluster) == 4, "cluster version 4")
    with run_gateway(cluster) as (endpoint, _):
        marker_ids["moved"] = endpoint.create_client().delete_object(Bucket="clips", Key="moved")["VersionId"]
    for key, marker_id in marker_ids.items():
        old_s3.delete_object(Bucket="clips", Key=key, VersionId=marker_id)
        assert read_object(old_s3, "clips", key) == DATA
