"""Upgrades from the releases with disk formats 1, 2 and 3.

KASKADE_RELEASED_BINARY names a release's `kaskade` program. The stored clusters need no such program; to record one,
run `python3 -m cluster.test_upgrade FORMAT_VERSION` in tests/ with KASKADE_BINARY naming the release.
"""

import base64
import json
import ssl
import sys
import tarfile
import urllib.request
from pathlib import Path

import pytest

from cluster.deployment import INITIAL_NODES, MONITORS, NODES, Deployment
from cluster.harness import wait_until
from cluster.releases import requires_release

OBJECTS = {f"clip-{index}": bytes([index]) * (200_000 if index == 0 else 100 * index) for index in range(30)}
FILLER_OBJECTS = {f"filler-{index}": bytes([index]) * 120_000 for index in range(160)}
LONG_KEY_OBJECTS = {f"long-{index}" + "." * 2000: bytes([index]) * 10 for index in range(160)}


def get_archive_path(format_version):
    return Path(__file__).with_name("testdata") / f"cluster-format-{format_version}.tar.xz"


def call_etcd(deployment, method, request):
    context = ssl.create_default_context(cafile=deployment.directory / "ca.pem")
    context.load_cert_chain(deployment.directory / "tls.pem", deployment.directory / "tls.key")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        return json.load(opener.open(f"{deployment.etcd_url}/v3/kv/{method}", json.dumps(request).encode()))
    except OSError:
        return None


def start_cluster_with_objects(deployment, group_count):
    deployment.start_new_cluster(group_count)
    for key, data in OBJECTS.items():
        deployment.put_object(key, data)


def convert_stores_to_format_3(deployment):
    """Lowers each capacity until the store is over two thirds full. The long keys then cause compressed checkpoints."""
    for key, data in FILLER_OBJECTS.items():
        deployment.put_object(key, data)
    for node in range(5):
        deployment.stop_processes(f"node-{node}")
        used_bytes = sum(path.stat().st_size for path in deployment.directory.glob(f"data-{node}/segments/*"))
        deployment.start_node(node, "--capacity-bytes", used_bytes + (4 << 20))
        deployment.wait_until_clean()
    for key, data in LONG_KEY_OBJECTS.items():
        deployment.put_object(key, data)
    for node in range(5):
        assert (deployment.directory / f"data-{node}/identity").read_bytes().startswith(b"KASKADE-STORE\n\x03"), node


def record_cluster(format_version):
    """Stores the etcd contents, map backups and data directories of a stopped cluster with a drained node."""
    with Deployment() as deployment:
        start_cluster_with_objects(deployment, group_count=8)
        deployment.run("drain", "node:5")
        deployment.wait_until_clean()
        if format_version == 3:
            convert_stores_to_format_3(deployment)
        deployment.stop_processes(*NODES)
        deployment.stop_processes(*MONITORS)
        start, end = (base64.b64encode(key).decode() for key in (b"/kaskade/", b"/kaskade0"))
        pairs = call_etcd(deployment, "range", {"key": start, "range_end": end})["kvs"]
        (deployment.directory / "etcd.json").write_text(json.dumps({pair["key"]: pair["value"] for pair in pairs}))
        (deployment.directory / "id.toml").write_text(find_id_line(deployment))
        with tarfile.open(get_archive_path(format_version), "w:xz") as archive:
            for pattern in ("etcd.json", "id.toml", "monitor-*.map", "data-*"):
                for path in sorted(deployment.directory.glob(pattern)):
                    archive.add(path, path.name, filter=lambda entry: None if "/reserve" in entry.name else entry)


def find_id_line(deployment):
    return next(line for line in deployment.config_path.read_text().splitlines() if line.startswith("cluster_id"))


@pytest.mark.parametrize("source", ["etcd", "map_backups"])
@pytest.mark.parametrize("format_version", [1, 2, 3])
def test_a_cluster_that_a_release_stored_opens(format_version, source):
    with Deployment() as deployment:
        deployment.create(group_count=8)
        with tarfile.open(get_archive_path(format_version)) as archive:
            archive.extractall(deployment.directory)
        id_line = (deployment.directory / "id.toml").read_text()
        deployment.config_path.write_text(deployment.config_path.read_text().replace(find_id_line(deployment), id_line))
        deployment.start_etcd()
        if source == "etcd":
            for path in deployment.directory.glob("monitor-*.map"):
                path.unlink()
            for key, value in json.loads((deployment.directory / "etcd.json").read_text()).items():
                wait_until(lambda: call_etcd(deployment, "put", {"key": key, "value": value}), "etcd stores the key")
        deployment.start_servers()
        if source == "map_backups":
            deployment.run("rebuild-map")
        deployment.wait_until_clean()
        expected_objects = OBJECTS | FILLER_OBJECTS | LONG_KEY_OBJECTS if format_version == 3 else OBJECTS
        assert {key: deployment.get_object(key) for key in expected_objects} == expected_objects
        nodes = deployment.run_json("status")["nodes"]
        assert [(node["generation"], node["in"]) for node in nodes] == [(1, node != 5) for node in INITIAL_NODES]


@requires_release
def test_rolling_upgrade_under_load_from_old_and_new_clients(select_release):
    with Deployment() as deployment:
        start_cluster_with_objects(deployment, group_count=24)
        with deployment.run_verified_load():
            select_release("new")
            with deployment.run_verified_load(seed=2):
                for index in range(3):
                    deployment.stop_processes(f"monitor-{index}")
                    deployment.start_monitor(index)
                    deployment.wait_until_monitors_are_up()
                    deployment.run("maintenance", "off" if index == 1 else "on")
                for rack in range(3):
                    wait_until(lambda: not deployment.run("ok-to-stop", f"rack:r{rack}", check=False).returncode, "ok")
                    deployment.stop_processes(f"node-{rack}", f"node-{rack + 3}")
                    deployment.start_node(rack)
                    deployment.start_node(rack + 3)
                    deployment.wait_until_clean()
                    # Moves groups between nodes of the two releases, in both directions.
                    for command in ("drain", "add") if rack == 0 else ():
                        deployment.run(command, "node:0")
                        deployment.wait_until_clean()
                deployment.run("maintenance", "off")
        assert {key: deployment.get_object(key) for key in OBJECTS} == OBJECTS
        assert {node["generation"] for node in deployment.run_json("status")["nodes"]} == {1}


if __name__ == "__main__":
    record_cluster(int(sys.argv[1]))
