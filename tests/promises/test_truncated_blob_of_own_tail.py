"""A voter whose catch-up waits for space frees the blob of an entry that a failover discarded."""

import signal

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.status_codes import OK
from promises.faults import apply_faults, send_signal
from promises.markers import requires_rounds
from promises.stores import CAPACITY_BYTES, read_segments
from promises.test_salvaged_duplicate_indexes import move_primary
from promises.test_salvaged_journal_gap import HOLDER, OTHERS

BLOB_EXPIRY_S = 300
HOLDER_CAPACITY_BYTES = 32 * 2**20
REASON = "only the end of the catch-up drops the entry that uses the blob"


@requires_rounds
@pytest.mark.parametrize(
    "blob_bytes", [2_000_000, pytest.param(29_000_000, marks=mark_known_issue(REASON, is_certain=False))]
)
def test_former_primary_frees_the_blob_of_a_discarded_put(start_cluster, tmp_path, blob_bytes):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    apply_faults(cluster, "stop", HOLDER)
    cluster.start(capacity_bytes=HOLDER_CAPACITY_BYTES)  # Applies only to the stopped node.
    cluster.start(capacity_bytes=CAPACITY_BYTES)  # For the restarts of OTHERS.
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    (tmp_path / "value").write_bytes(bytes(blob_bytes))
    for node in OTHERS:
        cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=300)
    with cluster.start_command("put", "discarded", tmp_path / "value") as put:
        wait_until(lambda: b"discarded" in read_segments(cluster, HOLDER), "the primary appends the put")
        send_signal(cluster, signal.SIGKILL, *OTHERS, HOLDER)
        put.kill()
    apply_faults(cluster, "kill", *OTHERS, HOLDER)
    apply_faults(cluster, "heal", *OTHERS)
    assert not any(b"discarded" in read_segments(cluster, node) for node in OTHERS)
    apply_faults(cluster, "restart", *OTHERS)
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, b"value"), make_keys(3000, 1000))) == {OK}
    apply_faults(cluster, "stop", *OTHERS)  # A restart trims their logs, so HOLDER needs a catch-up.
    apply_faults(cluster, "restart", *OTHERS)
    cluster.put_object("last", b"value")
    cluster.start(capacity_bytes=HOLDER_CAPACITY_BYTES)
    for _ in range((BLOB_EXPIRY_S + 90) // 30):
        result = cluster.run("wait-clean", "--timeout-s", 30, check=False)
    assert_promise(result.returncode == 0, (cluster.get_node_status(HOLDER), cluster.run("explain", 0).stdout.decode()))
