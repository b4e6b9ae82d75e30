"""P1, P2, P62: rebuild-map continues from the highest log, also if the map names another store of its node."""

import shutil
import signal
import time

from cluster.deployment import MONITORS, Deployment
from cluster.status_codes import UNAVAILABLE

NODE_IDS = range(3)
KEYS = [f"key-{index}" for index in range(8)]


def copy_paused_store(deployment, node):
    process = deployment.processes[f"node-{node}"]
    process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)  # The signal stops the threads asynchronously.
    shutil.copytree(deployment.directory / f"data-{node}", deployment.directory / f"backup-{node}")
    process.send_signal(signal.SIGCONT)


def put_objects(deployment, value):
    for key in KEYS:
        deployment.put_object(key, value)


def read_values(deployment):
    return [deployment.get_object(key) for key in KEYS]


def start_cluster(deployment, group_count=3):
    deployment.create(group_count=group_count, node_count=len(NODE_IDS))
    deployment.start_etcd()
    deployment.start_monitors()
    for node in NODE_IDS:
        deployment.start_node(node)
    deployment.wait_until_clean()
    put_objects(deployment, b"first")
    deployment.wait_until_clean()


def replace_disk(deployment, node):
    deployment.stop_processes(f"node-{node}", signal_number=signal.SIGKILL)
    shutil.rmtree(deployment.directory / f"data-{node}")
    deployment.start_node(node)


def restore_store(deployment, node):
    shutil.rmtree(deployment.directory / f"data-{node}")
    (deployment.directory / f"backup-{node}").rename(deployment.directory / f"data-{node}")


def start_and_rebuild(deployment):
    deployment.start_monitors()
    for node in NODE_IDS:
        deployment.start_node(node)
    deployment.wait_until_store_is_behind()
    deployment.run("rebuild-map", "--yes")


def restore_all_nodes(deployment, overwrite_count):
    """The copy of node 1 is newer than the others by `overwrite_count` puts of each key."""
    for node in (0, 2):
        copy_paused_store(deployment, node)
    for _ in range(overwrite_count):
        put_objects(deployment, b"second")
    deployment.wait_until_clean()
    copy_paused_store(deployment, 1)
    replace_disk(deployment, 1)
    deployment.wait_until_clean()
    deployment.stop_processes(*MONITORS)  # Each writes its backup of the map.
    deployment.stop_processes(*(f"node-{node}" for node in NODE_IDS), signal_number=signal.SIGKILL)
    deployment.replace_etcd(restores_snapshot=False)
    for node in NODE_IDS:
        restore_store(deployment, node)
    start_and_rebuild(deployment)


def read_during_restarts(deployment):
    """Returns the values of KEYS with all nodes up, and with each node stopped."""
    deployment.wait_until_clean()
    values = [read_values(deployment)]
    for node in NODE_IDS:
        deployment.stop_processes(f"node-{node}")
        values.append(read_values(deployment))
        deployment.start_node(node)
        deployment.wait_until_clean()
    return values


def test_values_do_not_change_after_a_restore_of_all_nodes():
    with Deployment() as deployment:
        start_cluster(deployment)
        restore_all_nodes(deployment, overwrite_count=1)
        values = read_during_restarts(deployment)
        assert all(other == values[0] for other in values), values


def test_puts_after_a_restore_of_all_nodes_are_kept():
    with Deployment() as deployment:
        start_cluster(deployment, group_count=1)
        restore_all_nodes(deployment, overwrite_count=4)
        put_objects(deployment, b"third")
        values = read_during_restarts(deployment)
        assert all(set(other) == {b"third"} for other in values), values


def test_rebuild_keeps_the_writes_on_a_replaced_disk():
    with Deployment() as deployment:
        start_cluster(deployment)
        deployment.run_etcdctl("snapshot save etcd.snapshot")
        replace_disk(deployment, 1)
        deployment.wait_until_clean()
        copy_paused_store(deployment, 0)
        deployment.stop_processes("node-2")
        put_objects(deployment, b"second")

        deployment.stop_processes(*MONITORS, "node-0", "node-1", signal_number=signal.SIGKILL)
        for name in MONITORS:
            (deployment.directory / f"{name}.map").unlink()
        deployment.replace_etcd(restores_snapshot=True)
        restore_store(deployment, 0)
        start_and_rebuild(deployment)
        deployment.wait_until_clean()

        deployment.stop_processes("node-1")
        values = read_values(deployment)
        assert set(values) == {b"second"}, values


def test_commands_name_the_cause_before_the_rebuild():
    with Deployment() as deployment:
        start_cluster(deployment)
        deployment.stop_processes(*MONITORS)
        deployment.replace_etcd(restores_snapshot=False)
        deployment.start_monitors()
        deployment.wait_until_store_is_behind()
        for command in (["declare-lost"], ["drain", "node:0"], ["safe-to-destroy", "node:0"]):
            result = deployment.run(*command, "--timeout-s=2", check=False)
            assert result.returncode == UNAVAILABLE, (command, result.stderr)
            assert b"the map cannot change now" in result.stderr, command
