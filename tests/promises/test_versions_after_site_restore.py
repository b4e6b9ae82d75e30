"""After a restore of etcd, the IDs of quarantined S3 versions can be above those that their group will assign."""

from cluster.deployment import MONITORS
from promises.test_quarantine_after_forks import start_scenario  # noqa: F401
from s3.endpoint import run_gateway
from s3.recovery import enable_versioning, put_parts, read_object


def test_restored_versions_keep_their_order_behind_later_ones(start_scenario):  # noqa: F811
    """Three new leaders make the abandoned term very likely the higher one."""
    deployment, scenario = start_scenario(3, [2], group_count=1, saves_site=False)
    deployment.create_s3_key()
    with run_gateway(deployment) as (endpoint, _):
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        enable_versioning(s3, "clips")
        s3.put_object(Bucket="clips", Key="film", Body=b"first")
    scenario.save_site("stop")
    for _ in range(3):
        deployment.start_fault("kill", *MONITORS, *deployment.list_nodes())
        deployment.end_faults(*deployment.list_servers())
        deployment.wait_until_clean()
    with run_gateway(deployment) as (endpoint, _):
        s3 = endpoint.create_client()
        s3.put_object(Bucket="clips", Key="film", Body=b"second")
        s3.delete_object(Bucket="clips", Key="film")
        put_parts(s3, "clips", "film", [b"third"])
    scenario.restore_site("power-loss")
    scenario.release_groups()
    scenario.start_late_nodes()
    # The group has continued without a restart, so a delete of these versions would have left no tombstone.
    deployment.run("quarantine", "restore", "--all", "--truncated", "--create")
    with run_gateway(deployment) as (endpoint, _):
        s3 = endpoint.create_client()
        assert read_object(s3, "clips", "film") == b"third"
        s3.put_object(Bucket="clips", Key="film", Body=b"fourth")
        listing = s3.list_object_versions(Bucket="clips")
        bodies = [read_object(s3, "clips", "film", VersionId=version["VersionId"]) for version in listing["Versions"]]
    assert (bodies, len(listing["DeleteMarkers"])) == ([b"fourth", b"third", b"second", b"first"], 1)
