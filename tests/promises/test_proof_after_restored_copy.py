"""P1, P8, rule O: the repairs that a start journals must not make the proof file hold for a restored store."""

import shutil

import pytest

from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory
from promises.faults import apply_faults
from promises.test_proof_after_aborted_start import start_with_address_in_use

BLOB_COUNT = 40


@pytest.mark.parametrize("failed_start_count", [1, 3])
def test_restored_store_has_no_proof_after_failed_starts(start_cluster, failed_start_count):
    cluster = start_cluster(nodes=3, groups=1)
    holder, restored_node, stale_node = cluster.run_json("explain", 0)["targets"]
    for index in range(BLOB_COUNT):
        cluster.put_object(f"clip-{index}", bytes(200_000))
    cluster.put_object("key", b"old value")
    cluster.wait_until_clean()
    for action in ("stop", "snapshot", "restart"):
        apply_faults(cluster, action, restored_node)
    cluster.wait_for_node(restored_node, up=True)
    cluster.wait_until_clean()

    apply_faults(cluster, "kill", stale_node)
    cluster.put_object("key", b"new value")
    apply_faults(cluster, "kill", restored_node, holder)
    apply_faults(cluster, "rollback", restored_node)
    shutil.rmtree(get_data_directory(cluster, restored_node) / "blobs")
    start_with_address_in_use(cluster, restored_node, failed_start_count)
    apply_faults(cluster, "restart", restored_node, stale_node)
    for node in range(3):
        cluster.wait_for_node(node, up=node != holder)

    early_value = cluster.run("get", "key", "-", "--timeout-s", 5, check=False).stdout
    apply_faults(cluster, "restart", holder)
    cluster.wait_for_node(holder, up=True)
    final_value = cluster.get_object("key")
    assert_promise(early_value in (b"", b"new value") and final_value == b"new value", (early_value, final_value))
