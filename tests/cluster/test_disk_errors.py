"""Damaged and absent blob files on real nodes."""

import os
import shutil

from cluster.harness import wait_until

BLOCK_SIZE = 2**16


def list_blob_files(cluster, node):
    return list((cluster.directory / f"node-{node}/data/blobs").glob("*/*"))


def store_blob(cluster, data):
    cluster.put_object("large", data)
    for node in range(3):
        wait_until(lambda: list_blob_files(cluster, node), f"node {node} has the blob")
    cluster.wait_until_clean()


def has_intact_blob(cluster, node, data):
    return any(path.read_bytes().startswith(data) for path in list_blob_files(cluster, node))


def test_blob_is_rebuilt_from_three_damaged_copies(start_cluster):
    """Each of three adjacent blocks is intact on only one node."""
    cluster = start_cluster(nodes=3, groups=1)
    data = os.urandom(2_000_000)
    store_blob(cluster, data)
    for node in range(3):
        with list_blob_files(cluster, node)[0].open("r+b") as file:
            for block in {0, 1, 2} - {node}:
                file.seek((block + 3) * BLOCK_SIZE)
                file.write(bytes(100))

    def read_object():
        return cluster.run("get", "large", "-", "--timeout-s", 1, check=False).stdout == data

    wait_until(read_object, "the object is readable")
    for node in range(3):
        wait_until(lambda: has_intact_blob(cluster, node, data), f"node {node} has an intact copy")


def test_node_without_blob_directory_is_not_clean_until_it_is_refilled(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    data = os.urandom(2_000_000)
    store_blob(cluster, data)
    cluster.apply_fault("stop", "node:0")
    shutil.rmtree(cluster.directory / "node-0/data/blobs")
    cluster.apply_fault("restart", "node:0")
    cluster.wait_until_clean()
    assert has_intact_blob(cluster, 0, data)
