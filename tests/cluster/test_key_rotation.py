"""The procedure "Rotating a key" of docs/operations.md."""

import os
import shutil
import signal

import pytest

from cluster.harness import run_kaskade, wait_until
from cluster.status_codes import PERMISSION_DENIED

KINDS = ("cluster", "client", "admin", "gateway")


def reload_server(cluster, name, message="loaded the keys"):
    count = cluster.read_log(name).count(message)
    os.kill(cluster.get_pid(name), signal.SIGHUP)
    wait_until(lambda: cluster.read_log(name).count(message) > count, f"{name} logs '{message}'")


def write_keys(cluster, *key_sets):
    for kind in KINDS:
        path = cluster.directory / f"{kind}.key"
        path.with_suffix(".new").write_text("".join(f"{keys[kind]}\n" for keys in key_sets))
        path.with_suffix(".new").replace(path)
    for name in cluster.list_process_names():
        if name.startswith(("node", "monitor", "index")):
            reload_server(cluster, name)


@pytest.mark.parametrize("interface", ["native", "s3"])
def test_all_keys_are_rotated_under_load(start_cluster, tmp_path, interface):
    cluster = start_cluster(nodes=6, s3=True)
    for name in ("kaskade.toml", "client.key", "admin.key"):
        shutil.copy(cluster.directory / name, tmp_path)
    old_keys = {kind: (cluster.directory / f"{kind}.key").read_text().strip() for kind in KINDS}
    new_keys = {kind: os.urandom(32).hex() for kind in KINDS}
    with cluster.run_verified_load(f"--interface={interface}") as report:
        for index, key_sets in enumerate(((old_keys, new_keys), (new_keys, old_keys), (new_keys,))):
            write_keys(cluster, *key_sets)
            for action in ("stop", "restart"):
                cluster.apply_fault(action, f"node:{index}")
            cluster.wait_until_clean()
    print(report["read_ms"], report["write_ms"], report["false_down_marks"], report["takeovers"])
    for command in ("ls", "status"):
        result = run_kaskade("-c", tmp_path / "kaskade.toml", command, check=False)
        assert result.returncode == PERMISSION_DENIED, result


def test_server_keeps_its_keys_after_an_invalid_file(start_cluster):
    cluster = start_cluster(nodes=3)
    path = cluster.directory / "cluster.key"
    path.write_text(path.read_text() + "123\n")
    for name in ("node-0", "node-1", "monitor-0"):
        reload_server(cluster, name, "cluster.key:2: each line")
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
