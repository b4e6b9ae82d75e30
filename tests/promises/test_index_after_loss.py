"""An index server whose rows are not those of the cluster's history shows none of them."""

import itertools
import json
import shutil

import pytest

from cluster.bulk_client import make_keys
from cluster.harness import wait_until
from cluster.index_servers import (
    assert_contents,
    delete_keys,
    list_keys,
    put_keys,
    read_metric,
    set_tombstone_retention,
    wait_until_current,
)
from promises.faults import apply_faults, apply_monitor_faults, copy_etcd_directories
from s3.test_clock_step_after_purge import purge_tombstones

OLD_KEYS, LOST_KEYS, NEW_KEYS = (make_keys(count, 8, prefix) for count, prefix in ((40, b"o"), (40, b"l"), (200, b"n")))


def interrupt_index_server(cluster, action):
    if action != "none":
        cluster.apply_fault(action, "index:0")


def remove_map_backups(cluster):
    for path in cluster.directory.glob("monitor-*/map-backup"):
        path.unlink()


def save_site(cluster):
    apply_monitor_faults(cluster, "stop")
    apply_faults(cluster, "stop", 0, 1, 2)
    cluster.apply_fault("snapshot", "all")
    copy_etcd_directories(cluster, "data", "snapshot")
    cluster.apply_fault("restart", "all")


def restore_site(cluster):
    apply_monitor_faults(cluster, "kill")
    for fault in ("power-loss", "rollback"):
        apply_faults(cluster, fault, 0, 1, 2)
    copy_etcd_directories(cluster, "snapshot", "data")
    remove_map_backups(cluster)
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", 0, 1, 2)


def read_change_kinds(cluster):
    lines = cluster.run("changes", "--json", "--cursor", cluster.directory / "cursor").stdout.splitlines()
    return {json.loads(line)["change"] for line in lines}


@pytest.mark.long
@pytest.mark.parametrize("action", ["kill", "pause"])
def test_server_misses_deletes_whose_tombstones_are_purged(start_cluster, action):
    """A store drops purged tombstones only at a checkpoint, which takes 30 s."""
    cluster = start_cluster(nodes=3, groups=2, index_servers=1)
    set_tombstone_retention(cluster, 1)
    put_keys(cluster, OLD_KEYS + LOST_KEYS)
    assert_contents(cluster, OLD_KEYS + LOST_KEYS)
    read_change_kinds(cluster)
    cluster.apply_fault(action, "index:0")
    delete_keys(cluster, LOST_KEYS)
    cursor = (cluster.directory / "cursor").read_bytes()

    def are_tombstones_purged():
        put_keys(cluster, NEW_KEYS)
        (cluster.directory / "cursor").write_bytes(cursor)
        return "delete" not in read_change_kinds(cluster)

    wait_until(are_tombstones_purged, "the tombstones are purged")
    cluster.apply_fault("restart", "index:0")
    assert_contents(cluster, OLD_KEYS + NEW_KEYS)


@pytest.mark.parametrize("action", ["none", "kill", "pause"])
def test_declare_lost(start_cluster, action):
    cluster = start_cluster(nodes=3, groups=2, index_servers=1)
    put_keys(cluster, LOST_KEYS)
    assert_contents(cluster, LOST_KEYS)
    interrupt_index_server(cluster, action)
    for fault in ("kill", "wipe", "restart"):
        apply_faults(cluster, fault, 0, 1, 2)

    def declare_loss():
        cluster.run("rebuild-map", "--yes", check=False)
        cluster.run("declare-lost", "--yes", check=False)
        return cluster.run("wait-clean", "--timeout-s=1", check=False).returncode == 0

    wait_until(declare_loss, "the groups serve again")
    put_keys(cluster, NEW_KEYS)
    cluster.apply_fault("restart", "index:0")
    assert_contents(cluster, NEW_KEYS)


@pytest.mark.parametrize("action", ["none", "kill", "pause"])
@pytest.mark.parametrize(("lost_count", "new_count"), [(40, 200), (40, 0), (1, 0)], ids=["longer", "shorter", "equal"])
def test_whole_site_is_restored(start_cluster, action, lost_count, new_count):
    """The IDs compare the log with the abandoned one, at the time that the server returns."""
    cluster = start_cluster(nodes=3, groups=1, index_servers=1)
    put_keys(cluster, OLD_KEYS)
    save_site(cluster)
    put_keys(cluster, LOST_KEYS[:lost_count])
    assert_contents(cluster, OLD_KEYS + LOST_KEYS[:lost_count])
    read_change_kinds(cluster)

    interrupt_index_server(cluster, action)
    restore_site(cluster)
    keys = [*OLD_KEYS, *NEW_KEYS[:new_count], b"first"]
    put_keys(cluster, keys[len(OLD_KEYS):])
    cluster.apply_fault("restart", "index:0")
    assert list_keys(cluster) == sorted(keys)
    assert "loss" in read_change_kinds(cluster)

    # A process that has seen higher epochs leaves its groups to the nodes until it restarts.
    for fault in ("kill", "restart"):
        cluster.apply_fault(fault, "index:0")
    wait_until_current(cluster)
    assert_contents(cluster, keys)


def read_indexes(cluster, field):
    return {member.get(field, 0) for member in cluster.run_json("explain", 0)["members"]}


def get_last_index(cluster):
    return max(read_indexes(cluster, "last_index"))


def restart_primary(cluster):
    primary = cluster.run_json("locate", "key")["primary"]
    for fault in ("stop", "restart"):
        apply_faults(cluster, fault, primary)
    cluster.wait_until_clean()


@pytest.mark.long
def test_restored_site_purges_a_delete_at_the_index_of_an_abandoned_no_op(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, index_servers=1)
    put_keys(cluster, [b"deleted", b"kept"])
    save_site(cluster)
    min_source_index = get_last_index(cluster) + 14
    while get_last_index(cluster) < min_source_index:
        restart_primary(cluster)
    wait_until(lambda: len(read_indexes(cluster, "commit_index")) == 1, "every voter has applied the last no-op")
    assert_contents(cluster, [b"deleted", b"kept"])
    read_change_kinds(cluster)
    cluster.apply_fault("stop", "index:0")
    source_index, abandoned_epoch = get_last_index(cluster), cluster.run_json("status")["epoch"]

    restore_site(cluster)

    def pass_abandoned_epoch():
        for fault in ("stop", "restart"):
            apply_monitor_faults(cluster, fault)
        cluster.run("throttle", f"{next(throttle_rates)}GB")
        return cluster.run_json("status")["epoch"] > abandoned_epoch

    throttle_rates = itertools.count(1)
    wait_until(pass_abandoned_epoch, "the epoch exceeds the abandoned one")
    restart_primary(cluster)
    delete_keys(cluster, [b"deleted"])
    put_keys(cluster, [b"kept"])
    purge_tombstones(cluster)
    assert get_last_index(cluster) <= source_index  # So the purge horizon is too.
    # Rules F4 and F6 would notice a voter that is still at `source_index`, or any new record before it.
    while get_last_index(cluster) < source_index + 6:
        put_keys(cluster, [b"kept", b"commits-the-delete"])

    cluster.apply_fault("restart", "index:0")
    wait_until_current(cluster)
    assert b"deleted" not in list_keys(cluster)
    assert "rescan-end" in read_change_kinds(cluster)


@pytest.mark.parametrize("action", ["none", "pause"])
def test_running_server_undoes_an_abandoned_split(start_cluster, action):
    cluster = start_cluster(nodes=3, groups=1, index_servers=1)
    put_keys(cluster, OLD_KEYS)
    save_site(cluster)
    cluster.run("split", "--all", "--force")
    put_keys(cluster, LOST_KEYS)
    assert_contents(cluster, OLD_KEYS + LOST_KEYS)
    assert read_metric(cluster, 0, "groups") == 2
    pid = cluster.get_pid("index-0")

    interrupt_index_server(cluster, action)
    restore_site(cluster)
    put_keys(cluster, NEW_KEYS)
    cluster.apply_fault("resume", "index:0")
    assert list_keys(cluster) == sorted(OLD_KEYS + NEW_KEYS)
    wait_until(lambda: read_metric(cluster, 0, "groups") == 1, "the server follows the parent")
    assert_contents(cluster, OLD_KEYS + NEW_KEYS)
    assert cluster.get_pid("index-0") == pid


def test_directories_of_two_slices_are_swapped(start_cluster):
    cluster = start_cluster(nodes=3, groups=12, index_servers=4)
    put_keys(cluster, OLD_KEYS + LOST_KEYS)
    assert_contents(cluster, OLD_KEYS + LOST_KEYS)
    for server in range(4):
        cluster.apply_fault("stop", f"index:{server}")
    delete_keys(cluster, LOST_KEYS)
    for _ in range(2):
        for source, target in (("index-0/data", "moved"), ("index-1/data", "index-0/data"), ("moved", "index-1/data")):
            (cluster.directory / source).rename(cluster.directory / target)
        for server in range(2):
            cluster.apply_fault("restart", f"index:{server}")
        assert_contents(cluster, OLD_KEYS)
        for server in range(2):
            cluster.apply_fault("kill", f"index:{server}")


@pytest.mark.parametrize("has_same_id", [False, True])
def test_directory_of_another_cluster(start_cluster, has_same_id):
    """A cluster that is created again from its configuration file has the same `cluster_id`."""
    former = start_cluster(nodes=3, groups=2, index_servers=1)
    put_keys(former, LOST_KEYS)
    assert_contents(former, LOST_KEYS)
    read_change_kinds(former)
    former.stop()
    if has_same_id:
        cluster = former
        for path in [*cluster.directory.glob("node-*/data"), *cluster.directory.glob("etcd-*/data")]:
            shutil.rmtree(path)
        remove_map_backups(cluster)
        (cluster.directory / "index-0/data").rename(cluster.directory / "kept")
        cluster.start()
    else:
        cluster = start_cluster(nodes=3, groups=2, index_servers=1)
        (former.directory / "index-0/data").rename(cluster.directory / "kept")
    put_keys(cluster, NEW_KEYS)
    cluster.apply_fault("kill", "index:0")
    shutil.rmtree(cluster.directory / "index-0/data")
    (cluster.directory / "kept").rename(cluster.directory / "index-0/data")
    if has_same_id:
        cluster.apply_fault("restart", "index:0")
        assert_contents(cluster, NEW_KEYS)
        assert "loss" in read_change_kinds(cluster)
    else:
        result = cluster.run("index", "--index=0", "--data", cluster.directory / "index-0/data", check=False)
        assert b"the index belongs to cluster_id" in result.stderr
        assert list_keys(cluster) == sorted(NEW_KEYS)
