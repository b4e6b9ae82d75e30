"""Directed faults of the witnesses and etcd, under recorded load."""

import contextlib
import shutil
import time

import pytest

from cluster.deployment import MONITORS
from cluster.fault_deployment import FaultDeployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import CONDITION_FAILED
from promises.history_schedule import record_history


@pytest.fixture
def start_load(request):
    """Yields a context manager with a deployment and its recorder. The cluster must recover by itself at its end."""

    @contextlib.contextmanager
    def start(node_count, rack_count=3, group_count=12):
        with FaultDeployment(rack_count) as deployment:
            deployment.start_cluster(node_count, group_count)
            with record_history(deployment, request.node.name) as recorder:
                yield deployment, recorder
                deployment.assert_recovery(timeout_s=40)

    return start


def list_witnesses(deployment):
    return {node["id"] for node in deployment.get_status().get("nodes", ()) if node["witness"]}


def wait_for_map_store(deployment, state):
    wait_until(lambda: deployment.get_status().get("map_store") == state, f"map_store is {state}", timeout_s=30)


def add_nodes(deployment, nodes):
    deployment.node_ids += nodes
    deployment.end_faults(*(f"node-{node}" for node in nodes))
    wait_until(lambda: set(nodes) <= deployment.get_nodes().keys(), f"the nodes {nodes} have booted")


def is_idle(recorder):
    return time.monotonic() > recorder.operations[-1].end_s + 1


def restart_site(deployment, fault, absent_servers=()):
    deployment.start_fault(fault, *deployment.list_servers())
    deployment.end_faults(*(name for name in deployment.list_servers() if name not in absent_servers))


def test_empty_etcd_after_a_site_restart_without_one_rack(start_load):
    with start_load(6) as (deployment, recorder):
        deployment.start_fault("kill", *deployment.list_servers())
        deployment.restore_backups(None, *MONITORS)
        deployment.restore_etcd(None)
        deployment.end_faults("monitor-2", "node-1", "node-2", "node-4", "node-5")
        wait_for_map_store(deployment, "ok")
        recorder.read_all_keys()
        deployment.end_faults(*deployment.list_servers())


def test_site_restart_after_the_loss_of_all_witness_files(start_load):
    with start_load(3) as (deployment, _):
        deployment.start_fault("power-loss", *deployment.list_servers())
        for path in deployment.directory.glob("data-*/witness-*"):
            path.unlink()
        deployment.end_faults(*deployment.list_servers())
        wait_until(lambda: b"no quorum" in deployment.run("status", check=False).stdout, "no quorum", timeout_s=30)
        deployment.run("rebuild-map", "--yes")


@pytest.mark.parametrize("starts_former_witnesses", [False, True])
def test_snapshot_from_before_the_replacement_of_all_witnesses(start_load, starts_former_witnesses):
    with start_load(3) as (deployment, recorder):
        deployment.save_control_plane("old")
        add_nodes(deployment, [3, 4, 5])
        deployment.run("add", "node:3", "node:4", "node:5")
        deployment.run("drain", "node:0", "node:1", "node:2")
        deployment.wait_until_clean()
        assert list_witnesses(deployment) == {3, 4, 5}
        recorder.wait_for_writes()
        deployment.start_fault("power-loss", *deployment.list_servers())
        deployment.restore_backups("old", *MONITORS)
        deployment.restore_etcd("old")
        deployment.end_faults(*MONITORS)
        if starts_former_witnesses:
            deployment.end_faults("node-0", "node-1", "node-2")
            wait_until(lambda: deployment.get_status().get("missing_witnesses") == [3, 4, 5], "the new witnesses", 30)
        deployment.end_faults("node-3", "node-4", "node-5")


@pytest.mark.parametrize("node_count", [3, 6])
def test_site_restart_at_other_addresses(start_load, node_count):
    with start_load(node_count) as (deployment, _):
        deployment.first_node_port += 100
        restart_site(deployment, "power-loss")


@pytest.mark.parametrize("sync_delay_ms", [900, 2500])
def test_restart_of_the_monitors_beside_slow_witnesses(start_load, sync_delay_ms):
    with start_load(3) as (deployment, _):
        deployment.start_fault("kill", *MONITORS, "node-0")
        for name in deployment.list_nodes():
            deployment.write_switches(name, 0, (1000 * sync_delay_ms).to_bytes(4, "little"))
        deployment.end_faults(*MONITORS)
        deadline = time.monotonic() + 30
        while (exit_code := deployment.run("throttle", "1GB", check=False).returncode) and time.monotonic() < deadline:
            time.sleep(0.05)
        deployment.end_faults(*deployment.list_servers())
    assert_promise(exit_code == 0, "no command has changed the map within 30 s")


def test_stop_of_joining_nodes(start_load):
    with start_load(3) as (deployment, _):
        deployment.run("maintenance", "on")
        add_nodes(deployment, [3, 4, 5])
        deployment.run("ok-to-stop", "node:3", "node:4", "node:5")
        deployment.start_fault("stop", "node-3", "node-4", "node-5")
        deployment.run("maintenance", "off")


def test_ok_to_stop_keeps_a_majority_of_the_witnesses(start_load):
    with start_load(6, group_count=1) as (deployment, _):
        voters = deployment.run_json("locate", "key")["voters"]
        selectors = [f"node:{node}" for node in deployment.node_ids if node not in voters]
        deployment.run("ok-to-stop", *selectors[:2])
        result = deployment.run("ok-to-stop", *selectors, check=False)
        assert result.returncode == CONDITION_FAILED and b"3 of the 6 witnesses" in result.stderr, result


@pytest.mark.parametrize("fault", ["pause", "isolate", "kill"])
def test_return_of_the_silent_majority_after_an_override_with_intact_etcd(start_load, fault):
    with start_load(3) as (deployment, _):
        deployment.start_fault(fault, "node-1", "node-2")
        deployment.run("throttle", "1GB", "--timeout-s", 2, check=False)
        wait_for_map_store(deployment, "no_quorum")
        deployment.run("rebuild-map", "--yes")
        deployment.run("throttle", "2GB")
        deployment.end_faults("node-1", "node-2")
        wait_until(lambda: list_witnesses(deployment) == {0, 1, 2}, "three witnesses", timeout_s=30)


def test_two_new_disks_after_a_site_restart(start_load):
    with start_load(3) as (deployment, recorder):
        recorder.is_load_suspended = True
        wait_until(lambda: is_idle(recorder), "the last requests have ended")
        deployment.wait_until_clean()
        deployment.start_fault("power-loss", *deployment.list_servers())
        for name in ("node-1", "node-2"):
            shutil.rmtree(deployment.get_data_directory(name))
        deployment.end_faults(*deployment.list_servers())
        wait_until(lambda: b"no quorum" in deployment.run("status", check=False).stdout, "no quorum", timeout_s=30)
        deployment.run("declare-lost", "--yes")
        recorder.is_load_suspended = False


def test_trust_disks_after_a_power_cut_with_empty_etcd(start_load):
    with start_load(3) as (deployment, recorder):
        deployment.start_fault("power-loss", *deployment.list_servers())
        deployment.restore_backups(None, *MONITORS)
        deployment.restore_etcd(None)
        deployment.end_faults(*MONITORS, "node-0", "node-1")
        wait_until(lambda: deployment.get_status().get("missing_witnesses") == [2], "node 2 is missing", timeout_s=30)
        deployment.run("trust-disks", "--yes")
        recorder.wait_for_writes()
        deployment.end_faults("node-2")


def test_site_restart_without_one_of_two_racks(start_load):
    with start_load(6, rack_count=2) as (deployment, _):
        restart_site(deployment, "power-loss", absent_servers=("node-1", "node-3", "node-5"))
        wait_until(lambda: deployment.get_status().get("missing_witnesses") == [1, 3, 5], "no quorum", timeout_s=30)
        deployment.run("trust-disks", "--yes")
        deployment.end_faults(*deployment.list_servers())
