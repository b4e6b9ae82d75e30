"""A node whose files change or vanish does not go on counting as a complete copy."""

import os
import shutil

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults


def list_blob_files(cluster, node):
    return sorted((cluster.directory / f"node-{node}/data/blobs").glob("*/*"))


def holds_values(cluster, node, values):
    contents = [path.read_bytes() for path in list_blob_files(cluster, node)]
    return all(any(content.startswith(value) for content in contents) for value in values)


@pytest.mark.parametrize("size_change", [-100_000, 100_000])
@pytest.mark.parametrize("is_applied", [False, True])
def test_a_rejoining_node_replaces_blob_files_of_a_wrong_size(start_cluster, size_change, is_applied):
    cluster = start_cluster(nodes=3, groups=1)
    node = cluster.run_json("locate", "key")["voters"][2]
    values = [os.urandom(size) for size in (2_000_000, 3_000_000)]
    for index, value in enumerate(values):
        cluster.put_object(f"key-{index}", value)
    wait_until(lambda: holds_values(cluster, node, values), "the node has both blobs")
    if is_applied:
        cluster.put_object("later", b"1")
        cluster.put_object("later", b"2")
    apply_faults(cluster, "kill", node)
    intact_files = sorted(path.read_bytes() for path in list_blob_files(cluster, node))
    for path in list_blob_files(cluster, node):
        os.truncate(path, path.stat().st_size + size_change)
    apply_faults(cluster, "restart", node)
    cluster.wait_until_clean()
    sizes = sorted(path.stat().st_size for path in list_blob_files(cluster, node))
    assert_promise(sizes == sorted(map(len, intact_files)) and holds_values(cluster, node, values), sizes)


def test_a_running_node_whose_directory_is_deleted_exits(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    (cluster.directory / "node-0/data").rename(cluster.directory / "deleted")
    shutil.rmtree(cluster.directory / "deleted")
    cluster.wait_for_node(0, up=False)
    wait_until(lambda: "was deleted or moved" in cluster.read_log("node-0"), "the log names the cause")
    assert_promise(cluster.run("ok-to-stop", "node:1", check=False).returncode != 0, "ok-to-stop succeeded")
