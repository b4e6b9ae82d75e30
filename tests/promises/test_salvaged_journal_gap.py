"""The journal of a node lacks the operations that show which entries were committed, or which blobs are in use."""

import os
import shutil

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults
from promises.stores import CAPACITY_BYTES
from promises.test_salvaged_duplicate_indexes import MARKER, zero_batch_header
from promises.test_salvaged_last_copy import wait_until_voter

HOLDER, OTHERS = 0, [1, 2]
BLOB_BYTES = 2_000_000


def list_blob_paths(cluster):
    return list(cluster.directory.glob(f"node-{HOLDER}/data/blobs/[0-9]*/*"))


def test_blob_that_was_repaired_after_a_lost_batch_is_not_unused(start_cluster):
    """An unused blob counts toward `used_bytes` beside its record, and is deleted after 5 minutes."""
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=CAPACITY_BYTES)
    cluster.put_object("blob", os.urandom(BLOB_BYTES))
    cluster.put_object("first", b"value")
    cluster.wait_until_clean()
    cluster.put_object("marker", MARKER)
    cluster.wait_until_clean()
    (path,) = list_blob_paths(cluster)
    path.unlink()
    wait_until(path.exists, "the blob is repaired")
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", HOLDER)
    zero_batch_header(cluster, HOLDER)
    shutil.rmtree(cluster.directory / f"node-{HOLDER}/data/index")  # A checkpoint follows the repair.
    apply_faults(cluster, "restart", HOLDER)
    wait_until_voter(cluster, HOLDER)
    cluster.wait_until_clean()
    used_bytes = wait_until(lambda: cluster.get_node_status(HOLDER)["used_bytes"], "the node reports its space")
    assert_promise(used_bytes < 2 * BLOB_BYTES, used_bytes)
