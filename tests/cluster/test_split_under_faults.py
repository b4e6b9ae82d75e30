"""Splits on real disk stores, with crashes during the fork and the separation, and with full disks."""

import os
import random
import shutil
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import fill_cluster
from cluster.harness import wait_until
from cluster.mounts import create_cluster_on_ext4, get_data_directory
from cluster.status_codes import OK
from promises.faults import apply_faults, assert_no_damage_reports, assert_no_new_members

SEED = int(os.environ.get("KASKADE_SPLIT_SEED", "1"))


def make_value(key):
    return key * (7000 if key.endswith(b"00") else 10)


def assert_values(client, keys, get_value):
    results = run_requests(lambda key: int(client.get_object(key) != get_value(key)), keys)
    assert results.keys() == {0}, results.get(1)


@pytest.mark.long
@pytest.mark.cores(3)
@pytest.mark.parametrize("action", ["kill", "power-loss"])
def test_crashes_right_after_splits_lose_nothing(start_cluster, action):
    """The small stores collect garbage throughout, so they move and free the payloads of retired groups."""
    generator = random.Random(SEED)
    cluster = start_cluster(nodes=4, racks=4, groups=2, capacity_bytes=150_000_000, sync_delay_ms=2)
    keys = make_keys(10_000, 20, b"old-")
    with BulkClient(cluster) as client:
        assert run_requests(lambda key: client.put_object(key, make_value(key)), keys).keys() == {OK}
    sizes = [{"bytes": size, "weight": weight} for size, weight in ((20_000, 0.95), (300_000, 0.04), (3_000_000, 0.01))]
    mix = {"get": 0.4, "create": 0.02, "overwrite": 0.56, "delete": 0.02}
    with cluster.run_verified_load(allow_outage=True, sizes=sizes, mix=mix, seed=SEED):
        for target in generator.sample(["node:0", "node:1", "node:2", "node:3", "all"], 5):
            cluster.run("split", "--all", "--force")
            time.sleep(generator.choice([0, 0.01, 0.05, 0.3]))  # Any delay is valid.
            cluster.apply_fault(action, target)
            cluster.apply_fault("restart", target)
            cluster.wait_until_clean()
    assert cluster.run_json("status")["group_count"] == 64
    with BulkClient(cluster) as client:
        assert_values(client, keys, make_value)
    assert_no_damage_reports(cluster)
    assert_no_new_members(cluster)


@pytest.mark.long
def test_full_file_systems_split_and_return_their_space():
    data = os.urandom(2000)
    with create_cluster_on_ext4({node: 32 for node in range(3)}) as cluster:
        cluster.start(nodes=3, groups=2)
        with BulkClient(cluster) as client:
            keys = fill_cluster(client, 100, data)
            for _ in range(2):
                cluster.run("split", "--all", "--force")
            cluster.apply_fault("kill", "node:0")
            cluster.apply_fault("restart", "node:0")
            assert_values(client, keys, lambda key: data)
            assert run_requests(client.delete_object, keys).keys() == {OK}
            wait_until(lambda: client.put_object(b"new", data) == OK, "a put")
            assert len(fill_cluster(client, 100, data)) > 0.8 * len(keys)
        assert_no_damage_reports(cluster)


@pytest.mark.long
def test_last_copy_without_its_index_yields_the_objects_of_retired_groups(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=64_000_000)
    keys = make_keys(1000, 20, b"old-")
    with BulkClient(cluster) as client:
        assert run_requests(lambda key: client.put_object(key, make_value(key)), keys).keys() == {OK}
        for _ in range(3):
            cluster.run("split", "--all", "--force")
            for _ in range(40):  # Garbage collection then drops the segments with the fork.
                run_requests(lambda key: client.put_object(key, os.urandom(8000)), make_keys(60, 20, b"hot-"))
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", 0, 1, 2)
    apply_faults(cluster, "wipe", 1, 2)
    shutil.rmtree(get_data_directory(cluster, 0) / "index")
    apply_faults(cluster, "restart", 0, 1, 2)
    for node in range(3):
        cluster.wait_for_node(node, up=True, generation=2)
    cluster.run("declare-lost", "--yes", "--timeout-s", 30)
    cluster.wait_until_clean()
    with BulkClient(cluster) as client:
        assert_values(client, [key for key in keys if len(make_value(key)) < 100_000], make_value)
