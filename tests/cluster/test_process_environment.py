"""A process outlives a stalled or closed log, a limit on threads and a silent name server."""

import contextlib
import fcntl
import os
import shutil
import signal
import socket
import subprocess
import tempfile

import pytest

from cluster import harness
from cluster.deployment import MONITORS
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.mounts import enter_mount_namespace

UNPRIVILEGED_USER_ID = 61234  # RLIMIT_NPROC does not apply to root.


def fill_pipe(descriptor):
    with open(f"/proc/self/fd/{descriptor}", "wb", buffering=0) as file:  # Its O_NONBLOCK is not shared.
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_NONBLOCK)
        while file.write(b"\n"):
            pass


@pytest.mark.parametrize("reader", ["stalled", "exited"])
def test_monitors_outlive_the_reader_of_their_log(deployment, reader):
    deployment.stop_processes(*MONITORS)
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as pipe_output, open(write_descriptor, "wb") as pipe_input:
        for index, name in enumerate(MONITORS):
            command = [harness.BINARY, "-c", deployment.config_path, "monitor", f"--index={index}"]
            deployment.processes[name] = subprocess.Popen(command, stderr=pipe_input, cwd=deployment.directory)
        deployment.wait_until_clean()
        fill_pipe(write_descriptor) if reader == "stalled" else pipe_output.close()
        result = deployment.run("drain", "node:0", "--timeout-s=60", check=False)
        assert_promise(result.returncode == 0, result.stderr)
        deployment.wait_until_clean()
        assert_promise(all(deployment.processes[name].poll() is None for name in MONITORS), "a monitor has exited")
        deployment.stop_processes(*MONITORS)


def test_nodes_store_objects_while_they_cannot_start_threads(unstarted_cluster):
    if os.geteuid() != 0:
        pytest.skip("needs root, to change the user")
    cluster = unstarted_cluster

    def run_as_user(*arguments):
        user = {"user": UNPRIVILEGED_USER_ID, "group": UNPRIVILEGED_USER_ID}
        subprocess.run(list(map(str, arguments)), cwd="/", check=True, stdout=subprocess.DEVNULL, **user)

    with tempfile.TemporaryDirectory() as program_directory:  # That user may be unable to read the build.
        os.chmod(program_directory, 0o755)
        for name in ("kaskade", "kaskade-node"):
            shutil.copy(harness.BINARY.parent / name, program_directory)
        os.chown(cluster.directory, UNPRIVILEGED_USER_ID, UNPRIVILEGED_USER_ID)
        run_as_user(f"{program_directory}/kaskade", "cluster", "start", cluster.directory, "--nodes=3", "--groups=8")
        for node in range(3):
            run_as_user("prlimit", "--pid", cluster.get_pid(f"node-{node}"), "--nproc=1:")
        for size in (1000, 500_000, 9_000_000):
            data = os.urandom(size)
            result = cluster.run("put", "clip", "-", "--timeout-s=30", stdin=data, check=False)
            assert_promise(result.returncode == 0 and cluster.get_object("clip") == data, result.stderr)
        assert_promise(all(cluster.is_running(f"node-{node}") for node in range(3)), "a node has exited")


@contextlib.contextmanager
def replace_system_file(path, replacement_path, text):
    enter_mount_namespace()
    replacement_path.write_text(text)
    subprocess.run(["mount", "--bind", replacement_path, path], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def test_a_client_opens_while_the_lookups_of_other_monitors_hang(network, start_cluster):
    cluster = start_cluster(nodes=3, groups=8)
    cluster.put_object("key", b"value")
    host = cluster.get_host()
    config_text = cluster.config_path.read_text()
    monitors_line = next(line for line in config_text.splitlines() if line.startswith("monitors"))
    named_line = monitors_line
    for index in range(3):
        named_line = named_line.replace(host, f"monitor-{index}.test", 1)
    assert "monitor-2.test" in named_line
    config_path = cluster.directory / "named.toml"
    config_path.write_text(config_text.replace(monitors_line, named_line))
    resolver_text = "nameserver 127.0.0.53\noptions timeout:30 attempts:5\n"
    with (
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent_server,
        replace_system_file("/etc/resolv.conf", cluster.directory / "resolv.conf", resolver_text),
        replace_system_file("/etc/hosts", cluster.directory / "hosts", f"{host} monitor-1.test\n"),
    ):
        silent_server.bind(("127.0.0.53", 53))
        for _ in range(6):  # Each client starts with a random monitor.
            result = harness.run_kaskade("-c", config_path, "get", "key", "-", check=False, timeout_s=400)
            assert_promise(result.stdout == b"value", result.stderr)


@pytest.mark.parametrize("setting", ["client_key_file", "admin_key_file", "gateway_key_file"])
@pytest.mark.parametrize("key", ["absent", "different"])
def test_a_node_joins_only_with_the_keys_of_the_monitors(deployment, setting, key):
    (deployment.directory / "other.key").write_text("ab" * 32)
    lines = [line for line in deployment.config_path.read_text().splitlines() if not line.startswith(setting)]
    config_path = deployment.directory / "node.toml"
    if key == "different" or setting == "gateway_key_file":  # That setting has a default.
        lines.insert(0, f'{setting} = "{"other" if key == "different" else "absent"}.key"')
    config_path.write_text("\n".join(lines))
    deployment.start_process(
        *("node-6", harness.BINARY, "-c", config_path, "node", "--id=6", f"--address={deployment.host}:9106"),
        *("--rack=r0", "--data=data-6"),
    )
    wait_until(lambda: setting in deployment.read_log("node-6") or 6 in deployment.get_nodes(), "a verdict")
    assert_promise(6 not in deployment.get_nodes(), "the node has joined")
    deployment.stop_processes("node-6")
    deployment.start_node(6)
    wait_until(lambda: deployment.get_nodes().get(6, {}).get("up"), "the node joins with the right keys")


@pytest.mark.parametrize("name", ["node-0", "monitor-0"])
def test_server_survives_sighup(start_cluster, name):
    cluster = start_cluster(nodes=3)
    os.kill(cluster.get_pid(name), signal.SIGHUP)
    wait_until(lambda: "loaded the keys" in cluster.read_log(name) or not cluster.is_running(name), "SIGHUP arrives")
    assert cluster.is_running(name)
    cluster.wait_until_clean()
