"""`kaskade cluster start`, `stop` and the arguments of `fault`."""

import json
import shutil
import socket
import subprocess

import pytest

from cluster.harness import run_kaskade


def run_refused(*arguments):
    result = run_kaskade(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr.decode()


def list_running(cluster):
    return [name for name in cluster.list_process_names() if cluster.is_running(name)]


def test_cluster_keeps_its_data_and_layout_across_stop(start_cluster):
    cluster = start_cluster(nodes=5, racks=4)
    assert [node["rack"] for node in cluster.run_json("status")["nodes"]] == ["0", "1", "2", "3", "0"]
    assert len(list_running(cluster)) == 5 + 3 + 3
    cluster.put_object("key", b"value")
    cluster.apply_fault("pause", "node:1")
    cluster.apply_fault("power-loss", "node:2")
    cluster.stop()
    assert list_running(cluster) == []
    cluster.stop()

    assert "5 nodes, 4 racks" in run_refused("cluster", "start", cluster.directory, "--racks=3")
    cluster.start()
    assert cluster.get_object("key") == b"value"
    pid = cluster.get_pid("node-0")
    cluster.start()
    assert cluster.get_pid("node-0") == pid


@pytest.mark.parametrize("restarts_all", [False, True])
@pytest.mark.parametrize("wiped_members", [(1,), (0, 2), (0, 1, 2)])
def test_restart_starts_etcd_members_whose_data_was_deleted(start_cluster, wiped_members, restarts_all):
    cluster = start_cluster(nodes=3)
    targets = ["all"] if restarts_all else [f"monitor:{index}" for index in wiped_members]
    for target in targets:
        cluster.apply_fault("kill", target)
    for index in wiped_members:
        shutil.rmtree(cluster.directory / f"etcd-{index}/data")
    for target in targets:
        cluster.apply_fault("restart", target)
    cluster.run("maintenance", "on", "--timeout-s=50")
    cluster.apply_fault("kill", "monitor:0")  # Each commit now needs both other members.
    cluster.run("maintenance", "off", "--timeout-s=50")
    cluster.apply_fault("restart", "monitor:0")
    assert all(cluster.is_running(f"etcd-{index}") for index in range(3))


def test_s3_environment_has_the_first_key_of_an_edited_key_file(start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    expected = cluster.read_s3_environment()
    cluster.stop()
    path = cluster.directory / "s3.keys"
    path.write_bytes(b"\xef\xbb\xbf# Test keys\r\n" + path.read_bytes() + b"0 0123456789abcdef read-only\n")
    cluster.start()
    assert cluster.read_s3_environment() == expected


def test_failed_start_names_the_cause_and_leaves_no_process(cluster):
    cluster.stop()
    with socket.create_server((cluster.get_host(), 20002)):
        message = run_refused("cluster", "start", cluster.directory)
    assert "node-2 exited" in message and "already in use" in message
    assert list_running(cluster) == []
    cluster.start()


def test_only_the_clusters_own_processes_are_signalled(cluster, unstarted_cluster):
    shutil.copytree(cluster.directory, unstarted_cluster.directory, dirs_exist_ok=True, ignore=lambda *_: ["data"])
    unstarted_cluster.stop()
    assert len(list_running(cluster)) == 6 + 3 + 3

    cluster.apply_fault("kill", "node:0")
    with subprocess.Popen(["sleep", "600"]) as unrelated:
        try:
            (cluster.directory / "node-0/pid").write_text(str(unrelated.pid))
            cluster.stop()
            assert unrelated.poll() is None
        finally:
            unrelated.kill()


@pytest.mark.parametrize(
    "option, message",
    [
        ("--nodes=2", "nodes is 2"),
        ("--nodes=99999", "nodes is 99999"),
        ("--racks=0", "racks is 0"),
        ("--groups=0", "groups is 0"),
        ("--sync-delay-ms=-1", "--sync-delay-ms is -1"),
    ],
)
def test_bad_shape_is_refused(unstarted_cluster, option, message):
    assert message in run_refused("cluster", "start", unstarted_cluster.directory, option)
    assert list(unstarted_cluster.directory.iterdir()) == []


def test_foreign_configuration_is_not_overwritten(unstarted_cluster):
    unstarted_cluster.config_path.write_text("# deployed")
    assert "not a local cluster" in run_refused("cluster", "start", unstarted_cluster.directory)
    assert "no local cluster" in run_refused("cluster", "stop", unstarted_cluster.directory)
    assert unstarted_cluster.config_path.read_text() == "# deployed"


def test_bad_fault_is_refused_and_changes_nothing(cluster):
    cluster.put_object("key", b"value")
    cluster.apply_fault("kill", "node:0")
    for arguments, message in [
        (["crash", "node:1"], "unknown action"),
        (["kill", "node:x"], "unknown target"),
        (["kill", "node:6"], "no node:6"),
        (["kill", "rack:3"], "no rack:3"),
        (["kill", "monitor:3"], "no monitor:3"),
        (["isolate", "node:1", "--direction=up"], "unknown direction"),
        (["wipe", "rack:0"], "node-3 is running"),
        (["rollback", "node:0"], "no snapshot"),
    ]:
        assert message in run_refused("cluster", "fault", cluster.directory, *arguments)
    assert len(list_running(cluster)) == 5 + 3 + 3
    assert list((cluster.directory / "node-0/data").iterdir())
    assert json.loads(cluster.run("head", "key", "--json").stdout)["size"] == 5
