"""A group with one full voter still serves reads and deletes after the failure of one other voter."""

import functools
import os
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.full_stores import put_until_refused, put_with_every_record
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, fill_file_system, get_data_directory
from cluster.status_codes import NOT_FOUND, OK
from promises.faults import apply_faults

PAYLOAD = os.urandom(4096)
FULL_NODE = 2
FITTING_PUT_COUNT = 900  # The smaller disk holds about 1,000 with their payloads.
FITTING_RECORD_COUNT = 1600  # About 1,250 unless it evicts payloads.


def put_objects(cluster, keys):
    with BulkClient(cluster) as client:
        results = run_requests(lambda key: client.put_object(key, PAYLOAD), keys)
    assert set(results) == {OK}, count_codes(results)


def kill_voter(cluster, role):
    """Kills a voter other than FULL_NODE, and waits for its eviction."""
    primary = cluster.run_json("locate", "key")["primary"]
    assert primary != FULL_NODE
    node = primary if role == "primary" else 1 - primary
    apply_faults(cluster, "kill", node)
    cluster.wait_for_node(node, up=False)
    time.sleep(3)  # The eviction delay, and the voter change that follows it.


def assert_group_serves(cluster, key):
    commands = {"get": ("get", key, "-"), "ls": ("ls", key), "rm": ("rm", key)}
    codes = {name: cluster.run(*words, "--timeout-s", 8, check=False).returncode for name, words in commands.items()}
    assert_promise(set(codes.values()) == {OK}, f"{codes}\n{cluster.run('explain', 0).stdout.decode()}")


@pytest.mark.parametrize("role", ["primary", "follower"])
def test_one_failure_beside_a_file_system_that_another_program_filled(role):
    keys = make_keys(3010, 20)
    with create_cluster_on_ext4({FULL_NODE: 200}) as cluster:
        cluster.start(nodes=3, groups=1, eviction_delay_ms=1000)
        for action in ("stop", "restart"):  # Another node then leads.
            apply_faults(cluster, action, FULL_NODE)
        put_objects(cluster, keys[:3000])
        cluster.wait_until_clean()

        def is_full():  # Blocks can become free again after the first ENOSPC.
            fill_file_system(get_data_directory(cluster, FULL_NODE))
            return cluster.get_node_status(FULL_NODE)["full"]

        wait_until(is_full, "the node is full")
        put_objects(cluster, keys[3000:])
        kill_voter(cluster, role)
        assert_group_serves(cluster, keys[0].decode())


@pytest.mark.parametrize("role", ["primary", "follower"])
@pytest.mark.parametrize("misses_puts", [False, True])
def test_one_failure_beside_a_smaller_disk(start_cluster, role, misses_puts):
    keys = make_keys(6000, 1000)
    cluster = start_cluster(nodes=3, groups=1, eviction_delay_ms=1000)
    apply_faults(cluster, "stop", FULL_NODE)
    cluster.start(capacity_bytes=10_000_000)  # Applies only to the stopped node.
    cluster.wait_until_clean()
    with BulkClient(cluster) as client:
        put = functools.partial(client.put_object, data=PAYLOAD)
        if misses_puts:
            assert not put_until_refused(keys, put)  # FULL_NODE runs throughout, and skips the last records.
        else:
            assert not put_until_refused(keys[:FITTING_PUT_COUNT], put)
            put_with_every_record(cluster, keys[FITTING_PUT_COUNT:FITTING_RECORD_COUNT], put)
    kill_voter(cluster, role)
    assert_group_serves(cluster, keys[0].decode())


def test_evicted_voter_returns_after_the_primary_has_failed(start_cluster):
    keys = make_keys(6000, 1000)
    cluster = start_cluster(nodes=3, groups=1, eviction_delay_ms=1000)
    apply_faults(cluster, "stop", FULL_NODE)
    cluster.start(capacity_bytes=8_000_000)  # Applies only to the stopped node.
    cluster.start(capacity_bytes=800_000_000)  # For the later restart.
    cluster.wait_until_clean()
    put_objects(cluster, keys)
    kill_voter(cluster, "follower")
    assert_group_serves(cluster, keys[0].decode())
    primary = cluster.run_json("locate", "key")["primary"]
    apply_faults(cluster, "kill", primary)
    apply_faults(cluster, "restart", 1 - primary)
    assert_group_serves(cluster, keys[1].decode())
    assert cluster.run("head", keys[0].decode(), check=False).returncode == NOT_FOUND
