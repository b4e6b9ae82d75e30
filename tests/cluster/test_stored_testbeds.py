"""P18, P60: stores that release 0244dab left full, crashed or forked open after a full stop."""

import contextlib
import os
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.full_stores import PAYLOAD, count_stored_bytes, delete_objects, wait_for_promise
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, get_data_directory, mount_tmpfs
from cluster.status_codes import OK
from cluster.stored_testbeds import (
    CAPACITY_BYTES,
    EXT4_SIZES_MIB,
    FORKED_KEYS,
    SURVIVOR_TMPFS_MIB,
    make_value,
    restore_testbed,
)
from promises.faults import apply_faults, assert_no_damage_reports, assert_no_new_members
from promises.preload import compile_library
from s3.endpoint import get_outcome, list_part_data, run_gateway
from s3.stored_uploads import FAST_SWEEP, NO_SWEEP, assert_uploads_are_converted
from s3.test_clock_step import CLOCK_SOURCE


def list_keys(cluster):
    return cluster.run("ls").stdout.split()


def test_full_file_systems_serve_deletes():
    with create_cluster_on_ext4(EXT4_SIZES_MIB) as cluster, restore_testbed(cluster, "full-file-systems"):
        cluster.start()
        keys = list_keys(cluster)
        assert len(keys) > 5000
        with BulkClient(cluster) as client:
            delete_objects(client, keys)
            wait_for_promise(lambda: client.put_object(b"later", PAYLOAD) == OK, "the empty cluster takes no put")


def test_full_stores_stay_within_their_capacity(unstarted_cluster):
    cluster = unstarted_cluster
    with restore_testbed(cluster, "full-stores"):
        old_bytes = count_stored_bytes(cluster, 0)
        cluster.start()
        time.sleep(5)  # Long enough to add parity to the whole index.
        cluster.stop()
        new_bytes = count_stored_bytes(cluster, 0)
    assert_promise(new_bytes <= max(old_bytes, CAPACITY_BYTES), (old_bytes, new_bytes))


@pytest.mark.parametrize("payload_size", [0, 16])
def test_the_rewrite_of_survivors_leaves_space_for_a_large_put(unstarted_cluster, payload_size):
    """An empty object has the same record, but no survivor."""
    cluster = unstarted_cluster
    with contextlib.ExitStack() as stack:
        for node in range(3):
            stack.enter_context(mount_tmpfs(get_data_directory(cluster, node), SURVIVOR_TMPFS_MIB))
        stack.enter_context(restore_testbed(cluster, f"survivors-{payload_size}"))
        cluster.start()
        cluster.wait_until_clean()
        assert all(node["load_percent"] == 100 for node in cluster.get_nodes().values())
        result = cluster.run("put", "large", "-", stdin=os.urandom(30 * 2**20), check=False)
        shares = [node["load_percent"] for node in cluster.get_nodes().values()]
        assert_promise(result.returncode == OK and shares == [100] * 3, (result, shares))


def test_stores_of_format_3_open_after_a_power_cut(unstarted_cluster):
    """All nodes change their release at once, so none can be refilled."""
    cluster = unstarted_cluster
    sizes = {key + b"." * 2000: 120_000 for key in make_keys(390, 16)[30:]}
    sizes |= {b"s" + key + b"." * 2000: 100 for key in make_keys(500, 16)}
    with restore_testbed(cluster, "power-cut"):
        cluster.start()
        for node in range(3):
            cluster.wait_until_clean()
            apply_faults(cluster, "stop", node)
            assert list_keys(cluster) == sorted(sizes)
            with BulkClient(cluster) as client:
                assert all(client.get_object(key) == make_value(key, size) for key, size in sizes.items())
            apply_faults(cluster, "restart", node)
        assert_no_new_members(cluster)
        assert_no_damage_reports(cluster)


def test_last_modified_does_not_decrease_across_the_delete_of_a_stored_object(unstarted_cluster, tmp_path, monkeypatch):
    cluster = unstarted_cluster
    target = {"Bucket": "clips", "Key": "playlist"}
    with restore_testbed(cluster, "s3-deletions"):
        with run_gateway_of_started_cluster(cluster) as s3:
            first_time = s3.head_object(**target)["LastModified"]
        cluster.stop()
        # Once the step file exists, the clocks are 10 minutes before the stored object's time.
        source = CLOCK_SOURCE.replace("-= 600", f"-= {int(time.time() - first_time.timestamp()) + 600}")
        assert source != CLOCK_SOURCE
        with monkeypatch.context() as environment:
            environment.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "clock.so")))
            environment.setenv("CLOCK_STEP_FILE", str(tmp_path / "step"))
            cluster.start()
        with run_gateway(cluster) as (endpoint, _):
            s3 = endpoint.create_client()
            s3.delete_object(**target)
            (tmp_path / "step").touch()
            s3.put_object(**target, Body=b"second")
            outcome = get_outcome(s3.get_object, **target, IfModifiedSince=first_time)
    assert_promise(outcome == "OK", outcome)


@contextlib.contextmanager
def run_gateway_of_started_cluster(cluster, *options):
    cluster.start()
    wait_until(lambda: cluster.run("finish-upgrade", "--yes", check=False).returncode == OK, "the end of the upgrade")
    with run_gateway(cluster, *options) as (endpoint, _):
        yield endpoint.create_client()


def test_the_sweeper_deletes_the_parts_of_a_deleted_bucket(unstarted_cluster):
    cluster = unstarted_cluster
    with restore_testbed(cluster, "s3-deletions"):
        with run_gateway_of_started_cluster(cluster, *FAST_SWEEP):
            wait_for_promise(lambda: not list_part_data(cluster), "the parts stay")


def test_multipart_uploads_are_converted(unstarted_cluster):
    cluster = unstarted_cluster
    with restore_testbed(cluster, "s3-uploads"), run_gateway_of_started_cluster(cluster, NO_SWEEP) as s3:
        assert_uploads_are_converted(cluster, s3)


@pytest.mark.parametrize(
    ("name", "expected_value"),
    [("fork-5000", b"the third"), ("fork-25000", b"the third"), ("fork-overwritten", b"first")],
)
def test_a_voter_drops_the_puts_of_a_lost_history_that_has_no_term_ends(unstarted_cluster, name, expected_value):
    """Node 1 becomes the primary by getting the newest log."""
    cluster = unstarted_cluster
    with restore_testbed(cluster, name):
        cluster.start()
        cluster.wait_for_node(1, up=True)
        wait_until(lambda: 1 in cluster.run_json("locate", FORKED_KEYS[0])["voters"], "node 1 is a voter")
        cluster.run("wait-clean", "--timeout-s", 10, check=False)  # Lost records have no payloads.
        apply_faults(cluster, "stop", 0)
        cluster.put_object("other", b"other")
        apply_faults(cluster, "stop", 2)
        apply_faults(cluster, "restart", 0)
        sizes = [cluster.run_json("head", key)["size"] for key in FORKED_KEYS]
    assert_promise(set(sizes) == {len(expected_value)}, sizes)
