"""P57, P59: etcd and the backups are lost again after an undetected restore, so no map has the second history."""

import shutil
import signal
import time

import pytest

from cluster.deployment import MONITORS, NODES
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.test_late_nodes_after_rebuild import remove_backups
from cluster.test_map_history import start_nodes
from cluster.test_partial_partitions import PartitionedDeployment, cut_links
from promises.markers import requires_rounds

pytestmark = requires_rounds

RESTORED_NODES = (1, 2)
DRAINED_NODE = 3
BACKUP_NAMES = [f"{name}.map" for name in MONITORS]
VALUE = b"a write of the second history"


def save_all_but_node_0(deployment):
    deployment.put_object("key", b"old")
    deployment.wait_until_clean()
    deployment.stop_processes(*NODES[:3])
    time.sleep(2)  # The backups lag by 1 s.
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    for name in BACKUP_NAMES:
        shutil.copy(deployment.directory / name, deployment.directory / f"{name}.saved")
    for node in RESTORED_NODES:
        shutil.copytree(deployment.directory / f"data-{node}", deployment.directory / f"copy-{node}")


def run_first_history(deployment, network, is_map_outdated):
    """Starts a term without a write. Only node 0 and DRAINED_NODE keep its epochs. Returns the last of those."""
    start_nodes(deployment, range(3))
    for restart_count in range(5):  # Each skips epochs, so that those of the second history are lower.
        deployment.wait_until_clean()
        deployment.stop_processes(*MONITORS)
        deployment.start_monitors()
        deployment.run("throttle", f"{restart_count + 1}GB", "--timeout-s", 60)
    deployment.start_node(DRAINED_NODE)
    wait_until(lambda: deployment.get_nodes().get(DRAINED_NODE, {}).get("up"), "the new node is up")
    deployment.run("drain", f"node:{DRAINED_NODE}")
    deployment.wait_until_clean()
    time.sleep(1)  # That node receives the epoch.
    if is_map_outdated:
        cut_links(network)
    deployment.restart_node(deployment.run_json("locate", "key")["primary"])
    time.sleep(1)
    epoch = deployment.run_json("status")["epoch"]
    deployment.run_etcdctl("snapshot save later.snapshot")
    deployment.processes[NODES[DRAINED_NODE]].send_signal(signal.SIGSTOP)
    deployment.stop_processes(*MONITORS, *NODES[:3], signal_number=signal.SIGKILL)
    time.sleep(7)  # TCP discards the unsent messages of the killed monitors.
    return epoch


def run_second_history(deployment):
    """RESTORED_NODES acknowledge VALUE, and keep it on intact disks. Returns the last epoch."""
    deployment.replace_etcd(restores_snapshot=True)
    for name in BACKUP_NAMES:
        (deployment.directory / f"{name}.saved").rename(deployment.directory / name)
    for node in RESTORED_NODES:
        shutil.rmtree(deployment.directory / f"data-{node}")
        (deployment.directory / f"copy-{node}").rename(deployment.directory / f"data-{node}")
    deployment.start_monitors()
    start_nodes(deployment, RESTORED_NODES)
    deployment.put_object("key", VALUE)
    epoch = deployment.run_json("status")["epoch"]
    deployment.stop_processes(*MONITORS, *(NODES[node] for node in RESTORED_NODES), signal_number=signal.SIGKILL)
    return epoch


def start_from_the_map_of_the_drained_node(deployment, network):
    deployment.replace_etcd(restores_snapshot=False)
    deployment.start_monitors()
    network.load_firewall_rules("flush chain inet fault input\n")
    deployment.processes[NODES[DRAINED_NODE]].send_signal(signal.SIGCONT)
    start_nodes(deployment, range(3))

    def is_restart_required():
        result = deployment.run("rebuild-map", "--dry-run", "--timeout-s", 3, check=False)
        return b"restart all nodes" in result.stderr

    wait_until(is_restart_required, "rebuild-map asks for a restart of all nodes")
    deployment.stop_processes(*NODES[:4])


def start_after_both_losses(deployment, network, map_source):
    links = [(NODES[DRAINED_NODE], name) for name in (*MONITORS, *NODES[:3])]
    deployment.start_with_marked_links(network, links, group_count=1, node_count=3)
    save_all_but_node_0(deployment)
    first_epoch = run_first_history(deployment, network, is_map_outdated=map_source == "outdated_node")
    second_epoch = run_second_history(deployment)
    if second_epoch > first_epoch:
        pytest.skip("the random skip of the second history exceeds those of the first")
    remove_backups(deployment)
    if map_source.endswith("node"):
        start_from_the_map_of_the_drained_node(deployment, network)
    else:
        deployment.stop_processes(NODES[DRAINED_NODE], signal_number=signal.SIGKILL)
        if map_source == "later_snapshot":
            (deployment.directory / "later.snapshot").rename(deployment.directory / "etcd.snapshot")
        deployment.replace_etcd(restores_snapshot=True)
        deployment.start_monitors()
    start_nodes(deployment, range(4))


@pytest.mark.parametrize("map_source", ["later_snapshot", "outdated_node", "current_node", "same_snapshot"])
def test_rebuild_lists_a_group_with_two_histories(network, map_source):
    with PartitionedDeployment() as deployment:
        start_after_both_losses(deployment, network, map_source)
        assert deployment.run_json("rebuild-map", "--dry-run", "--timeout-s", 60)["groups"] == [0]


def assert_confirmed_rebuild_serves_the_write(network, map_source):
    with PartitionedDeployment() as deployment:
        start_after_both_losses(deployment, network, map_source)
        deployment.run("rebuild-map", "--yes", "--timeout-s", 60)
        result = deployment.run("get", "key", "-", "--timeout-s", 30, check=False)
        assert_promise(result.stdout == VALUE, result)


@mark_known_issue("a fork restarts from its highest log", is_certain=False)
@pytest.mark.parametrize("map_source", ["same_snapshot", "current_node"])
def test_confirmed_rebuild_keeps_the_history_with_the_write(network, map_source):
    assert_confirmed_rebuild_serves_the_write(network, map_source)


@mark_known_issue("the next boot of the lineage source counts as a rollback", is_certain=False)
def test_group_serves_after_a_restart_from_a_restored_disk(network):
    assert_confirmed_rebuild_serves_the_write(network, "later_snapshot")
