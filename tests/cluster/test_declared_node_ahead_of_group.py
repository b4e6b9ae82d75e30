"""P1, P2, P54: a declared node that returns discards the committed entries that its group lacks."""

import signal

from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.restores import (
    KEYS,
    copy_store,
    put_objects,
    read_during_restarts,
    read_values,
    restore_store,
    start_with_objects,
)


def restore_without_node_1(deployment, group_count, overwrite_count):
    """Restores etcd and nodes 0 and 2, and gives up node 1, which is ahead by `overwrite_count` puts of each key."""
    start_with_objects(deployment, group_count)
    for node in (0, 2):
        copy_store(deployment, node)
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    for _ in range(overwrite_count):
        put_objects(deployment, b"second")
    deployment.wait_until_clean()
    deployment.stop_processes(*MONITORS)
    deployment.stop_processes("node-0", "node-1", "node-2", signal_number=signal.SIGKILL)
    deployment.replace_etcd(restores_snapshot=True)
    for node in (0, 2):
        restore_store(deployment, node)
    deployment.start_monitors()
    for node in (0, 2):
        deployment.start_node(node)
    wait_until(lambda: deployment.run("declare-lost", "node:1", "--yes", check=False).returncode == 0, "the loss")
    assert set(read_values(deployment)) == {b"first"}


def test_puts_after_the_return_of_a_declared_node_are_kept():
    with Deployment() as deployment:
        restore_without_node_1(deployment, group_count=1, overwrite_count=5)
        deployment.start_node(1)
        deployment.wait_until_clean()
        deployment.stop_processes("node-0")
        put_objects(deployment, b"third")
        deployment.stop_processes("node-2")
        deployment.start_node(0)
        assert set(read_values(deployment)) == {b"third"}


def test_declared_node_discards_its_writes_after_the_group_has_passed_their_index():
    with Deployment() as deployment:
        restore_without_node_1(deployment, group_count=3, overwrite_count=1)
        for index in range(6 * len(KEYS)):
            deployment.put_object(f"other-{index}", b"third")
        deployment.start_node(1)
        values = read_during_restarts(deployment)
        assert all(set(other) == {b"first"} for other in values), values
