"""Helpers for tests of clusters with index servers."""

import json
import re

from cluster.bulk_client import BulkClient, count_codes, run_requests
from cluster.harness import fetch_metrics, wait_until

FIRST_METRICS_PORT = 19200


def read_metric(cluster, server, name):
    text = fetch_metrics(f"{cluster.get_host()}:{FIRST_METRICS_PORT + server}")
    return float(re.findall(rf"^kaskade_index_{name} (\S+)$", text, re.MULTILINE)[0])


def wait_until_current(cluster):
    wait_until(lambda: all(server["current"] for server in cluster.run_json("status")["index_servers"]), "current")


def list_keys(cluster, *arguments):
    return cluster.run("ls", *arguments).stdout.split()


def put_keys(cluster, keys):
    with BulkClient(cluster) as client:
        assert count_codes(run_requests(lambda key: client.put_object(key, b"value"), keys)) == {0: len(keys)}


def delete_keys(cluster, keys):
    with BulkClient(cluster) as client:
        assert count_codes(run_requests(client.delete_object, keys)) == {0: len(keys)}


def assert_contents(cluster, keys):
    assert list_keys(cluster) == sorted(keys)
    wait_until(lambda: cluster.run_json("usage")["exact"], "the usage is exact")
    assert cluster.run_json("usage")["native"] == {"objects": len(keys), "bytes": 5 * len(keys)}


def set_tombstone_retention(cluster, entry_count, **start_options):
    """Restarts the cluster."""
    cluster.stop()
    cluster.config_path.write_text(f"tombstone_retention_entries = {entry_count}\n" + cluster.config_path.read_text())
    cluster.start(**start_options)


def write_config_with_servers(cluster, name, addresses):
    """Returns the path of a configuration for a client that knows only these index servers."""
    path = cluster.directory / name
    setting = f"index_servers = {json.dumps(addresses)}" if addresses else ""
    path.write_text(re.sub(r"index_servers = \[[^]]*\]", setting, cluster.config_path.read_text()))
    return path
