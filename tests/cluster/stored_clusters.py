"""Records and restores stopped clusters, so that tests of a release's stored data need no program of that release."""

import base64
import json
import ssl
import tarfile
import urllib.request
from pathlib import Path

from cluster.deployment import MONITORS
from cluster.harness import wait_until


def get_archive_path(name):
    return Path(__file__).with_name("testdata") / f"{name}.tar.xz"


def call_etcd(deployment, method, request):
    context = ssl.create_default_context(cafile=deployment.directory / "ca.pem")
    context.load_cert_chain(deployment.directory / "tls.pem", deployment.directory / "tls.key")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        return json.load(opener.open(f"{deployment.etcd_url}/v3/kv/{method}", json.dumps(request).encode()))
    except OSError:
        return None


def find_id_line(deployment):
    return next(line for line in deployment.config_path.read_text().splitlines() if line.startswith("cluster_id"))


def record_cluster(deployment, name):
    """Stops the monitors, and stores etcd's contents, the map backups and the data directories of the stopped nodes."""
    deployment.stop_processes(*MONITORS)
    start, end = (base64.b64encode(key).decode() for key in (b"/kaskade/", b"/kaskade0"))
    pairs = call_etcd(deployment, "range", {"key": start, "range_end": end})["kvs"]
    (deployment.directory / "etcd.json").write_text(json.dumps({pair["key"]: pair["value"] for pair in pairs}))
    (deployment.directory / "id.toml").write_text(find_id_line(deployment))
    with tarfile.open(get_archive_path(name), "w:xz") as archive:
        for pattern in ("etcd.json", "id.toml", "monitor-*.map", "data-*"):
            for path in sorted(deployment.directory.glob(pattern)):
                archive.add(path, path.name, filter=lambda entry: None if "/reserve" in entry.name else entry)


def restore_files(deployment, name):
    """Requires: `deployment.create` has run."""
    with tarfile.open(get_archive_path(name)) as archive:
        archive.extractall(deployment.directory)
    id_line = (deployment.directory / "id.toml").read_text()
    deployment.config_path.write_text(deployment.config_path.read_text().replace(find_id_line(deployment), id_line))


def restore_etcd_contents(deployment):
    """Requires: `restore_files` has run, and etcd is starting."""
    for key, value in json.loads((deployment.directory / "etcd.json").read_text()).items():
        wait_until(lambda: call_etcd(deployment, "put", {"key": key, "value": value}), "etcd stores the key")
