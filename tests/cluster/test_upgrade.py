"""The rolling upgrade from release 0.2.0, whose `kaskade` program KASKADE_RELEASED_BINARY names."""

import contextlib
import os
import signal
import subprocess

from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.releases import requires_release
from cluster.status_codes import CONDITION_FAILED, PERMISSION_DENIED
from promises.clients import NativeClient
from promises.history import Outcome

pytestmark = requires_release

GROUP_COUNT = 24
FIRST_WIDE_EPOCH = 9 << 58
EPOCH_STRIDE = 1 << 22
OBJECTS = {f"clip-{index}": bytes([index]) * (200_000 if index == 0 else 100 * index) for index in range(30)}


def replace_paused_primary_without_monitors(deployment):
    with contextlib.closing(NativeClient(deployment.config_path, timeout_ms=30_000)) as client:
        assert client.put("takeover", "first:100", None).outcome is Outcome.OK
        primary = deployment.processes[f"node-{deployment.run_json('locate', 'takeover')['primary']}"]
        deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
        primary.send_signal(signal.SIGSTOP)
        os.waitpid(primary.pid, os.WUNTRACED)
        reply = client.put("takeover", "second:100", None)
        assert reply.outcome is Outcome.OK and reply.version[0] % EPOCH_STRIDE != 0, reply
        primary.send_signal(signal.SIGCONT)
        assert client.get("takeover").value == "second:100"
    deployment.start_monitors()
    deployment.wait_until_clean()


def get_cluster_version(deployment):
    return deployment.run_json("status")["cluster_version"]


def upgrade_monitors(deployment):
    for index in range(len(MONITORS)):
        deployment.stop_processes(MONITORS[index])
        deployment.start_monitor(index)
        deployment.wait_until_monitors_are_up()
        deployment.run("maintenance", "off" if index == 1 else "on")


def upgrade_rack(deployment, rack):
    wait_until(lambda: not deployment.run("ok-to-stop", f"rack:r{rack}", check=False).returncode, "ok-to-stop")
    deployment.stop_processes(f"node-{rack}", f"node-{rack + 3}")
    deployment.start_node(rack)
    deployment.start_node(rack + 3)
    deployment.wait_until_clean()


def kill_node(deployment, node):
    deployment.stop_processes(f"node-{node}", signal_number=signal.SIGKILL)
    deployment.wait_for_node(node, up=False)


def assert_objects_are_usable(deployment):
    assert {key: deployment.get_object(key) for key in OBJECTS} == OBJECTS
    data = os.urandom(100)
    deployment.put_object("latest", data)
    assert deployment.get_object("latest") == data
    assert len(deployment.run("ls", "clip-").stdout.splitlines()) == len(OBJECTS)
    assert b"clean" in deployment.run("status").stdout


def test_rolling_upgrade_under_load_from_old_and_new_clients(select_release):
    with Deployment() as deployment, contextlib.ExitStack() as old_load:
        deployment.start_new_cluster(GROUP_COUNT)
        for key, data in OBJECTS.items():
            deployment.put_object(key, data)
        old_load.enter_context(deployment.run_verified_load())
        select_release("new")
        with deployment.run_verified_load(seed=2):
            upgrade_monitors(deployment)
            upgrade_rack(deployment, 0)
            for command in ("drain", "add"):  # Moves groups between nodes of the two releases, in both directions.
                deployment.run(command, "node:0")
                deployment.wait_until_clean()
            for node, release in ((1, "old"), (3, "new")):
                kill_node(deployment, node)
                select_release(release)
                deployment.start_node(node)
                deployment.wait_until_clean()
            upgrade_rack(deployment, 1)
            result = deployment.run("finish-upgrade", "--yes", check=False)
            assert result.returncode == CONDITION_FAILED and b"node 2, node 5" in result.stderr, result
            assert get_cluster_version(deployment) == 1
            upgrade_rack(deployment, 2)
            deployment.run("maintenance", "off")
            wait_until(lambda: get_cluster_version(deployment) == 2, "cluster version 2")
            deployment.wait_until_clean()
            assert b"run `kaskade finish-upgrade`" in deployment.run("status").stdout
            assert all(row["term"] >= FIRST_WIDE_EPOCH for row in deployment.explain_groups(GROUP_COUNT))
            replace_paused_primary_without_monitors(deployment)

            result = deployment.run("finish-upgrade", stdin=b"no\n", check=False)
            assert b"are still connected" in result.stderr and b"not confirmed" in result.stderr, result
            select_release("old")
            assert_objects_are_usable(deployment)
            old_load.close()
            select_release("new")
            result = deployment.run("finish-upgrade", stdin=b"finish\n")
            assert b"No client or gateway of release 0.2.0 is connected" in result.stderr, result
            assert get_cluster_version(deployment) >= 3
            wait_until(lambda: get_cluster_version(deployment) == 4, "cluster version 4")
        assert_objects_are_usable(deployment)
        deployment.run("split", "--all", "--force")
        deployment.wait_until_clean()
        assert_objects_are_usable(deployment)
        assert {node["generation"] for node in deployment.run_json("status")["nodes"]} == {1}


def test_old_servers_are_refused_at_version_2_and_old_clients_at_version_3(select_release):
    with Deployment() as deployment:
        deployment.start_new_cluster(GROUP_COUNT)
        deployment.put_object("key", b"value")
        select_release("new")
        assert b"once these run release 0.3.0: the leading monitor" in deployment.run("status").stdout
        upgrade_monitors(deployment)
        deployment.run("maintenance", "off")
        deployment.processes["node-5"].send_signal(signal.SIGSTOP)
        for node in range(5):
            deployment.stop_processes(f"node-{node}")
            deployment.start_node(node)
        wait_until(lambda: get_cluster_version(deployment) == 2, "cluster version 2 without the paused node")

        refusal = "runs release 0.2.0, but cluster version 2 needs 0.3.0 or later; upgrade it"
        deployment.processes["node-5"].send_signal(signal.SIGCONT)
        wait_until(lambda: f"node 5 {refusal}" in deployment.read_log("node-5"), "the resumed node logs the cause")
        assert not deployment.get_node_status(5)["up"]
        deployment.stop_processes("node-5", MONITORS[0], signal_number=signal.SIGKILL)
        # If the backup has the new format already, the old monitor refuses that file and never connects.
        (deployment.directory / "monitor-0.map").unlink()
        select_release("old")
        deployment.start_node(5)
        deployment.start_monitor(0)
        assert deployment.processes["node-5"].wait(30) == PERMISSION_DENIED
        assert refusal in deployment.read_log("node-5").splitlines()[-1]
        wait_until(lambda: f"monitor 0 {refusal}" in deployment.read_log(MONITORS[0]), "the monitor logs the cause")
        deployment.stop_processes(MONITORS[0])
        select_release("new")
        deployment.start_monitor(0)
        deployment.start_node(5)
        deployment.wait_until_monitors_are_up()
        deployment.wait_until_clean()

        select_release("old")
        refusal = b"runs release 0.2.0, but cluster version 4 needs 0.3.0 or later; upgrade it"
        pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
        with deployment.start_command("put", "key", "-", "--timeout-s", 3, **pipes) as put:
            put.stdin.write(bytes(10_000_000))
            select_release("new")
            assert [host["count"] for host in deployment.run_json("finish-upgrade", "--yes")["refused_clients"]] == [1]
            wait_until(lambda: get_cluster_version(deployment) == 4, "cluster version 4")
            deployment.wait_until_clean()  # Each node has the new map.
            _, error = put.communicate(bytes(1_000_000))
        assert put.returncode != 0 and refusal in error, error
        select_release("old")
        for command in (["get", "key", "-"], ["status"]):
            result = deployment.run(*command, check=False)
            assert result.returncode == PERMISSION_DENIED and refusal in result.stderr, result
        select_release("new")
        assert deployment.get_object("key") == b"value"
        assert deployment.run_json("finish-upgrade") == {"cluster_version": 4, "refused_clients": []}


def test_a_cluster_without_takeovers_reaches_version_2(select_release):
    """Its epochs have never jumped to the range of ballots."""
    with Deployment() as deployment:
        deployment.create(GROUP_COUNT)
        deployment.config_path.write_text("takeover = false\n" + deployment.config_path.read_text())
        deployment.start_etcd()
        deployment.start_servers()
        assert deployment.run_json("wait-clean")["epoch"] < 1 << 48
        with deployment.run_verified_load():
            select_release("new")
            upgrade_monitors(deployment)
            for rack in range(3):
                upgrade_rack(deployment, rack)
            wait_until(lambda: get_cluster_version(deployment) == 2, "cluster version 2")
            assert deployment.run_json("wait-clean")["epoch"] >= FIRST_WIDE_EPOCH
            kill_node(deployment, 0)


def test_finish_upgrade_refuses_while_a_key_has_the_routed_prefix(select_release):
    key = b"\xff\xffkaskade-routed/name12345678".decode(errors="surrogateescape")
    with Deployment() as deployment:
        deployment.start_new_cluster(GROUP_COUNT)
        deployment.put_object(key, b"value")
        select_release("new")
        upgrade_monitors(deployment)
        for rack in range(3):
            upgrade_rack(deployment, rack)
        wait_until(lambda: get_cluster_version(deployment) == 2, "cluster version 2")
        assert deployment.get_object(key) == b"value"
        assert b"need cluster version 3" in deployment.run("put", key, "-", check=False).stderr
        result = deployment.run("finish-upgrade", "--yes", check=False)
        assert result.returncode == CONDITION_FAILED and b"name12345678 has the prefix" in result.stderr, result
        deployment.run("rm", key)
        deployment.run("finish-upgrade", "--yes")
        deployment.put_object(key, b"routed")
        assert deployment.get_object(key) == b"routed"
        assert deployment.run("ls").stdout == b""


def test_new_cluster_has_version_4(deployment, select_release):
    assert b"cluster version 4 needs 0.3.0" in deployment.run("ls", check=False).stderr
    select_release("new")
    assert get_cluster_version(deployment) == 4


def test_hosts_and_disk_sizes_replace_the_weights_at_version_3(select_release):
    def get_shares():
        deployment.wait_until_clean()
        nodes = deployment.get_nodes()
        return [(nodes[node]["host"], nodes[node]["weight"], nodes[node]["target_count"]) for node in (0, 3)]

    def restart_node(node, *options):
        deployment.stop_processes(f"node-{node}")
        deployment.start_node(node, *options)

    with Deployment() as deployment:
        deployment.start_new_cluster(GROUP_COUNT)
        select_release("new")
        upgrade_monitors(deployment)
        deployment.run("maintenance", "off")
        for node in (1, 2, 4, 5):
            restart_node(node)
            deployment.wait_until_clean()
        restart_node(0, "--host", "small", "--capacity-bytes", 2**30)
        deployment.wait_until_clean()
        restart_node(3, "--host", "large", "--capacity-bytes", 3 * 2**30, "--weight", 200)
        wait_until(lambda: get_cluster_version(deployment) == 2, "cluster version 2")
        assert get_shares() == [("", 100, 8), ("", 200, 16)]
        assert deployment.run("reweight", "node:0", 50, check=False).returncode == CONDITION_FAILED
        deployment.run("finish-upgrade", "--yes")
        deployment.wait_for_node(3, host="large")
        assert get_shares() == [("small", 100, 6), ("large", 100, 18)]
