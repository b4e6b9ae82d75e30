"""Index servers and change streams start again after each restore whose history they cannot prove to continue."""

import pytest

from cluster.bulk_client import make_keys
from cluster.change_streams import follow_changes
from cluster.harness import wait_until
from cluster.index_servers import assert_contents, put_keys, read_metric, wait_until_current
from promises.faults import apply_faults, apply_monitor_faults, copy_etcd_directories
from promises.test_index_after_loss import read_change_kinds, remove_map_backups

NODES = range(9)
OLD_KEYS, LOST_KEYS, NEW_KEYS = (make_keys(count, 8, prefix) for count, prefix in ((9, b"o"), (50, b"l"), (200, b"n")))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=len(NODES), groups=1, index_servers=1)


def save_site(cluster):
    apply_monitor_faults(cluster, "stop")
    apply_faults(cluster, "stop", *NODES)
    for node in NODES:
        cluster.apply_fault("snapshot", f"node:{node}")
    copy_etcd_directories(cluster, "data", "snapshot")
    start_site(cluster)


def start_site(cluster):
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", *NODES)
    cluster.wait_until_clean()


def restore_site(cluster):
    apply_monitor_faults(cluster, "kill")
    for fault in ("kill", "rollback"):
        apply_faults(cluster, fault, *NODES)
    copy_etcd_directories(cluster, "snapshot", "data")
    remove_map_backups(cluster)
    start_site(cluster)


def destroy_group(cluster):
    cluster.wait_until_clean()
    voters = cluster.run_json("locate", "key")["voters"]
    for fault in ("kill", "wipe"):
        apply_faults(cluster, fault, *voters)
    targets = [f"node:{node}" for node in voters]
    wait_until(lambda: cluster.run("declare-lost", *targets, "--yes", check=False).returncode == 0, "declare-lost")
    apply_faults(cluster, "restart", *voters)
    cluster.wait_until_clean()


def raise_term_above(cluster, epoch):
    """A restored history draws its epochs anew, and a lower term than the cursor's would show the fork by itself."""
    while cluster.run_json("status")["epoch"] <= epoch:
        for fault in ("stop", "restart"):
            apply_monitor_faults(cluster, fault)
        cluster.wait_until_clean()
    primary = cluster.run_json("locate", "key")["primary"]
    for fault in ("stop", "restart"):
        apply_faults(cluster, fault, primary)
    cluster.wait_until_clean()


@pytest.mark.long
def test_restore_of_a_group_that_declare_lost_had_emptied(cluster):
    destroy_group(cluster)
    save_site(cluster)
    put_keys(cluster, LOST_KEYS)
    assert_contents(cluster, LOST_KEYS)
    read_change_kinds(cluster)
    abandoned_epoch = cluster.run_json("status")["epoch"]
    cluster.apply_fault("stop", "index:0")
    restore_site(cluster)
    raise_term_above(cluster, abandoned_epoch)
    put_keys(cluster, NEW_KEYS)
    cluster.apply_fault("restart", "index:0")
    wait_until_current(cluster)
    assert_contents(cluster, NEW_KEYS)
    assert "loss" in read_change_kinds(cluster)


@pytest.mark.long
def test_interrupted_copy_ends_after_a_restore_to_a_lower_term(cluster):
    """No page contradicts the cursor, since the restored log has both a lower term and a lower index."""
    put_keys(cluster, OLD_KEYS)
    save_site(cluster)
    cluster.apply_fault("stop", "index:0")
    raise_term_above(cluster, cluster.run_json("status")["epoch"])
    abandoned_epoch = cluster.run_json("status")["epoch"]
    raise_term_above(cluster, abandoned_epoch)
    copied_keys = make_keys(10_000, 8, b"l")
    put_keys(cluster, copied_keys)
    for node in NODES:
        cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=200)
    cluster.apply_fault("restart", "index:0")
    wait_until(lambda: read_metric(cluster, 0, "records_total") > 1000, "the index server copies a page")
    wait_until(lambda: read_metric(cluster, 0, "backlog_bytes") == 0, "the index server stores its cursor")
    assert read_metric(cluster, 0, "records_total") < len(copied_keys) / 2
    cluster.apply_fault("kill", "index:0")
    apply_faults(cluster, "heal", *NODES)
    restore_site(cluster)
    while cluster.run_json("status")["epoch"] >= abandoned_epoch:
        restore_site(cluster)
    cluster.apply_fault("restart", "index:0")
    wait_until_current(cluster)
    assert_contents(cluster, OLD_KEYS)


@pytest.mark.parametrize("declares_loss", [False, True])
def test_running_and_restarted_consumers_follow_a_restore(cluster, declares_loss):
    put_keys(cluster, OLD_KEYS)
    save_site(cluster)
    if declares_loss:
        destroy_group(cluster)
    with follow_changes(cluster) as follower:
        put_keys(cluster, LOST_KEYS)
        follower.wait_for_line(b"put " + LOST_KEYS[-1])
        wait_until_current(cluster)
        read_change_kinds(cluster)
        restore_site(cluster)
        put_keys(cluster, NEW_KEYS)
        follower.wait_for_kind(b"loss")
        for key in OLD_KEYS + NEW_KEYS:
            follower.wait_for_line(b"put " + key)
    assert "loss" in read_change_kinds(cluster)
    wait_until_current(cluster)
    assert_contents(cluster, OLD_KEYS + NEW_KEYS)
