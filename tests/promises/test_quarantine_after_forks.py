"""What an operator does with the quarantine after a fork, and forks that move groups."""

import contextlib
import json

import botocore.exceptions
import pytest

from cluster.deployment import MONITORS
from cluster.fault_deployment import FaultDeployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.fork_scenario import ForkScenario
from promises.history import ABSENT
from s3.endpoint import MIB, generate_bytes, run_gateway, start_upload


@pytest.fixture
def start_scenario(generator):
    """Yields a function that starts a cluster with objects, and saves a snapshot of all but `late_nodes`."""
    with contextlib.ExitStack() as stack:

        def start(node_count, late_nodes, group_count=2, saves_site=True, settings=""):
            deployment = stack.enter_context(FaultDeployment())
            deployment.start_cluster(node_count, group_count, settings)
            scenario = stack.enter_context(contextlib.closing(ForkScenario(deployment, generator, late_nodes)))
            scenario.write_random_keys(40)
            if saves_site:
                scenario.save_site("pause")
                deployment.run("throttle", "1GB")
            return deployment, scenario

        yield start


def test_second_restore_does_not_bring_back_a_superseded_version(start_scenario):
    """The late node holds one version as its record, and the next in its log."""
    deployment, scenario = start_scenario(3, [2], group_count=1)
    scenario.write_key("key-000", 100)
    deployment.wait_until_clean()
    deployment.start_fault("kill", "node-2")
    deployment.end_faults("node-2")
    deployment.wait_until_clean()
    scenario.write_key("key-000", 100)
    scenario.restore_site("power-loss")
    scenario.release_groups()
    scenario.start_late_nodes()
    assert len(deployment.run_json("quarantine", "list")["versions"]) == 2
    scenario.restore_displaced_writes()
    deployment.run("quarantine", "restore", "--all", "--overwrite")
    scenario.assert_values()


def test_writes_on_nodes_that_joined_after_the_snapshot(start_scenario):
    deployment, scenario = start_scenario(3, [])
    scenario.late_nodes = ["node-3", "node-4", "node-5"]
    deployment.node_ids += [3, 4, 5]
    deployment.end_faults(*scenario.late_nodes)
    wait_until(lambda: deployment.run("add", "node:3", "node:4", "node:5", check=False).returncode == 0, "3 nodes join")
    deployment.run("drain", "node:0", "node:1", "node:2")
    deployment.wait_until_clean()
    scenario.write_random_keys(30)
    scenario.restore_site("power-loss")
    scenario.release_groups()
    scenario.write_random_keys(10)
    scenario.start_late_nodes()
    scenario.assert_displaced_writes_are_listed()
    scenario.restore_displaced_writes()


def test_quarantine_survives_a_second_fork(start_scenario):
    deployment, scenario = start_scenario(3, [2])
    scenario.write_random_keys(30)
    scenario.restore_site("power-loss")
    scenario.release_groups()
    scenario.start_late_nodes()
    first_values = scenario.displaced_values
    scenario.write_random_keys(10)
    scenario.restore_site("power-loss")
    scenario.release_groups()
    scenario.start_late_nodes()
    scenario.assert_displaced_writes_are_listed()
    scenario.displaced_values = first_values
    scenario.assert_displaced_writes_are_listed()


def read_s3_object(s3, key):
    """Returns the error's text if the object is unreadable."""
    try:
        return s3.get_object(Bucket="clips", Key=key)["Body"].read()
    except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError) as error:
        return str(error)


def put_multipart_object(s3, key, seed):
    parts = [generate_bytes(5 * MIB, seed), generate_bytes(100, seed)]
    s3.complete_multipart_upload(**start_upload(s3, "clips", key, parts)[1])
    return b"".join(parts)


@pytest.mark.parametrize("node_count", [3, 6])
def test_restore_leaves_each_multipart_object_readable(start_scenario, node_count):
    """With 6 nodes, the late one holds only some of the displaced manifests, parts and deletes of parts."""
    deployment, scenario = start_scenario(node_count, [2], group_count=12, saves_site=False)
    deployment.create_s3_key()
    keys = [f"clip-{index}" for index in range(8)]
    with run_gateway(deployment) as (endpoint, _):
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        old_values = {key: put_multipart_object(s3, key, seed) for seed, key in enumerate(keys)}
    scenario.save_site("stop")
    with run_gateway(deployment) as (endpoint, _):
        s3 = endpoint.create_client()
        new_values = {key: put_multipart_object(s3, key, seed) for seed, key in enumerate(keys, start=100)}
    scenario.restore_site("power-loss")
    scenario.release_groups()
    scenario.start_late_nodes()
    with run_gateway(deployment) as (endpoint, _):
        s3 = endpoint.create_client()
        assert {key: read_s3_object(s3, key) for key in keys} == old_values
        deployment.run("quarantine", "restore", "--all", check=False)
        values = {key: read_s3_object(s3, key) for key in keys}
    errors = {key: value[:100] for key, value in values.items() if value not in (old_values[key], new_values[key])}
    assert_promise(not errors, errors)
    assert node_count != 3 or values == new_values


def test_restore_of_a_deleted_bucket_keeps_its_later_objects(start_scenario):
    deployment, scenario = start_scenario(3, [2], saves_site=False)
    deployment.create_s3_key()
    with run_gateway(deployment) as (endpoint, _):
        endpoint.create_client().create_bucket(Bucket="clips")
    scenario.save_site("stop")
    with run_gateway(deployment) as (endpoint, _):
        endpoint.create_client().delete_bucket(Bucket="clips")
    scenario.restore_site("power-loss")
    scenario.release_groups()
    scenario.start_late_nodes()
    with run_gateway(deployment) as (endpoint, _):
        endpoint.create_client().put_object(Bucket="clips", Key="key", Body=b"later")
    deployment.run("quarantine", "restore", "--all", check=False)
    with run_gateway(deployment) as (endpoint, _):
        value = read_s3_object(endpoint.create_client(), "key")
    assert_promise(value == b"later", value)


def test_node_with_quarantined_versions_is_not_safe_to_destroy(start_scenario):
    deployment, scenario = start_scenario(4, [3], group_count=6)
    scenario.write_random_keys(30)
    scenario.restore_site("power-loss")
    scenario.release_groups()
    deployment.run("drain", "node:3")
    deployment.wait_until_clean()
    deployment.end_faults("node-3")
    deployment.wait_for_node(3, up=True)
    wait_until(lambda: not scenario.list_lost_keys(), "the former copies are quarantined", timeout_s=30)
    assert scenario.displaced_values
    wait_until(lambda: deployment.get_status()["quarantined_count"], "the monitors know of the versions", timeout_s=10)
    result = deployment.run("safe-to-destroy", "node:3", check=False)
    assert_promise(result.returncode != 0, result)


@pytest.mark.parametrize("removes_node", [False, True])
def test_writes_on_a_late_node_that_was_declared_lost(start_scenario, removes_node):
    deployment, scenario = start_scenario(4, [3], group_count=6)
    scenario.write_random_keys(30)
    scenario.restore_site("power-loss")
    scenario.declare_late_nodes_lost()
    scenario.release_groups()
    scenario.write_random_keys(10)
    if removes_node:
        deployment.run("drain", "node:3")
        deployment.wait_until_clean()
        deployment.run("remove", "node:3")
    scenario.start_late_nodes()
    scenario.assert_displaced_writes_are_listed()
    scenario.restore_displaced_writes()


def test_restore_keeps_a_later_delete(start_scenario):
    """Three new leaders make the abandoned term very likely the higher one. Its indexes are higher too."""
    deployment, scenario = start_scenario(3, [2], group_count=1)
    key = next(key for key, value in scenario.values.items() if value != ABSENT)
    for _ in range(3):
        deployment.start_fault("kill", *MONITORS, *deployment.list_nodes())
        deployment.end_faults(*deployment.list_servers())
        deployment.wait_until_clean()
    for _ in range(20):
        scenario.write_key(key, 100)
    scenario.restore_site("power-loss")
    scenario.release_groups()
    scenario.write_key(key, None)
    scenario.start_late_nodes()
    scenario.assert_displaced_writes_are_listed("--truncated")
    scenario.restore_displaced_writes("--truncated")


def test_restore_needs_an_option_for_a_key_whose_tombstone_may_be_purged(start_scenario):
    """A store purges lazily, so the key has no tombstone from the start. The two states are the same."""
    deployment, scenario = start_scenario(3, [2], group_count=1, settings="tombstone_retention_entries = 4\n")
    other_key = next(iter(scenario.values))
    scenario.common_values["new"] = ABSENT
    for _ in range(300):  # The displaced version gets an index above the later purge horizon.
        scenario.write_key(other_key, 0)
    scenario.write_key("new", 100)
    displaced_value = scenario.values["new"]
    scenario.restore_site("power-loss")
    scenario.release_groups()
    scenario.start_late_nodes()
    restore_command = ("quarantine", "restore", "new", "--json", "--dry-run")

    def is_conflict():
        scenario.write_key(other_key, 0)
        return json.loads(deployment.run(*restore_command, check=False).stdout)["versions"][0]["outcome"] == "conflict"

    wait_until(is_conflict, "the purge horizon has passed the fork")
    deployment.run("quarantine", "restore", "--all", check=False)
    scenario.assert_values()
    deployment.run("quarantine", "restore", "--all", "--create", check=False)
    scenario.values["new"] = displaced_value
    scenario.assert_values()
