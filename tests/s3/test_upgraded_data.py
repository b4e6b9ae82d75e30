"""What the last release stored survives each kind of upgrade, and then splits, index servers and garbage collection."""

import secrets
import signal

import pytest

from cluster.deployment import MONITORS, NODES, Deployment
from cluster.harness import BINARY, wait_until
from cluster.index_servers import wait_until_current
from cluster.releases import BINARIES, requires_release
from cluster.test_upgrade import get_cluster_version, kill_node, upgrade_monitors, upgrade_rack
from s3.endpoint import MIB, generate_bytes, list_part_data, run_gateway, start_upload
from s3.stored_uploads import FAST_SWEEP, NO_SWEEP, make_parts, read_object

pytestmark = [requires_release, pytest.mark.long]

# Empty, inline, packed and in a file of its own.
OBJECTS = {f"single-{size}": generate_bytes(size) for size in (0, 100, 50_000, 200_000, 3 * MIB)}
COMPLETED_KEYS = [f"completed-{index}" for index in range(6)]
OPEN_KEYS = [f"open-{index}" for index in range(6)]


def store_objects(deployment, s3):
    """Returns the arguments that complete each open upload."""
    s3.create_bucket(Bucket="clips")
    for key, data in OBJECTS.items():
        deployment.put_object(key, data)
        s3.put_object(Bucket="clips", Key=key, Body=data)
    for key in (*COMPLETED_KEYS, COMPLETED_KEYS[0], "deleted"):
        s3.complete_multipart_upload(**start_upload(s3, "clips", key, make_parts(key))[1])
    s3.delete_object(Bucket="clips", Key="deleted")
    return [start_upload(s3, "clips", key, make_parts(key))[1] for key in OPEN_KEYS]


def upgrade_beside_a_failed_node(deployment, select_release):
    """Node 2 is still down when the cluster version rises."""
    with deployment.run_verified_load():
        select_release("new")
        upgrade_monitors(deployment)
        upgrade_rack(deployment, 0)
        upgrade_rack(deployment, 1)
        kill_node(deployment, 2)
        deployment.stop_processes("node-5")
        deployment.start_node(5)
        wait_until(lambda: get_cluster_version(deployment) == 2, "cluster version 2")
        deployment.start_node(2)
        deployment.run("maintenance", "off")
        deployment.wait_until_clean()


def upgrade_without_map_backups(deployment, select_release):
    deployment.stop_processes(*NODES, *MONITORS, signal_number=signal.SIGKILL)
    for name in MONITORS:
        (deployment.directory / f"{name}.map").unlink()
    select_release("new")
    deployment.start_servers()


def upgrade_without_etcd_contents(deployment, select_release):
    deployment.stop_processes(*NODES)
    deployment.stop_processes(*MONITORS)
    deployment.replace_etcd(restores_snapshot=False)
    select_release("new")
    deployment.start_servers()
    deployment.run("rebuild-map")


def start_index_servers(deployment):
    addresses = [f"{deployment.host}:{9200 + index}" for index in range(2)]
    deployment.config_path.write_text(f"index_servers = {addresses}\n" + deployment.config_path.read_text())
    for index in range(2):
        arguments = ("--index", index, "--data", f"index-data-{index}")
        deployment.start_process(f"index-{index}", BINARY, "-c", deployment.config_path, "index", *arguments)
    wait_until_current(deployment)


def read_objects(s3):
    """Returns the ETag, the modification time and the bytes of each object."""
    entries = s3.list_objects_v2(Bucket="clips")["Contents"]
    return {entry["Key"]: (entry["ETag"], entry["LastModified"], read_object(s3, entry["Key"])) for entry in entries}


@pytest.mark.parametrize(
    "upgrade", [upgrade_beside_a_failed_node, upgrade_without_map_backups, upgrade_without_etcd_contents]
)
def test_objects_and_uploads_survive(upgrade, select_release, monkeypatch):
    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=12)
        deployment.create_s3_key()
        with monkeypatch.context() as patch:
            patch.setattr("s3.endpoint.BINARY", BINARIES["old"])
            with run_gateway(deployment, NO_SWEEP) as (endpoint, _):
                completions = store_objects(deployment, endpoint.create_client())
                old_objects = read_objects(endpoint.create_client())
        assert sorted(old_objects) == sorted([*OBJECTS, *COMPLETED_KEYS])
        (deployment.directory / "gateway.key").write_text(secrets.token_hex(32))
        upgrade(deployment, select_release)
        deployment.wait_until_clean()
        wait_until(lambda: get_cluster_version(deployment) == 2, "cluster version 2")
        deployment.run("finish-upgrade", "--yes")
        start_index_servers(deployment)
        with run_gateway(deployment, *FAST_SWEEP) as (endpoint, _):
            s3 = endpoint.create_client()
            deployment.run("split", "--all", "--force")
            part_count = 2 * len(COMPLETED_KEYS + OPEN_KEYS)
            wait_until(lambda: len(list_part_data(deployment)) == part_count, "the collection of the old garbage")
            assert {key: deployment.get_object(key) for key in OBJECTS} == OBJECTS
            assert read_objects(s3) == old_objects
            assert [upload["Key"] for upload in s3.list_multipart_uploads(Bucket="clips")["Uploads"]] == OPEN_KEYS
            for completion in completions:
                s3.complete_multipart_upload(**completion)
            deployment.wait_until_clean()
            deployment.run("split", "--all", "--force")
            objects = {key: data for key, (_, _, data) in read_objects(s3).items()}
            assert objects == OBJECTS | {key: b"".join(make_parts(key)) for key in COMPLETED_KEYS + OPEN_KEYS}
            s3.delete_objects(Bucket="clips", Delete={"Objects": [{"Key": key} for key in objects]})
            wait_until(lambda: not list_part_data(deployment), "the collection of all parts")
        assert deployment.run_json("status")["group_count"] == 48
        assert {node["generation"] for node in deployment.get_nodes().values()} == {1}
