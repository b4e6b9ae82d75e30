"""A voter that the blobs of crashed clients have filled frees them, even if another voter fails meanwhile."""

import signal
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, send_signal

BLOB_BYTES = 500_000
BATCH_PUT_COUNT = 8


def crash_clients_during_puts(cluster, path):
    """Kills each client before its timeout, so that it sends no discard. Requires: the group has no quorum."""
    clients = [cluster.start_command("put", f"crashed-{index}", path) for index in range(BATCH_PUT_COUNT)]
    time.sleep(1)
    for client in clients:
        client.kill()
        client.wait()


@pytest.mark.long
@pytest.mark.parametrize("batch_count", [2, 12])
def test_group_outlives_a_failure_after_crashes_of_clients(start_cluster, tmp_path, batch_count):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=32 * 2**20)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    primary = cluster.run_json("locate", "key")["primary"]
    others, holder = [primary, (primary + 1) % 3], (primary + 2) % 3
    send_signal(cluster, signal.SIGKILL, *others)  # Both at once, so that the third node stays a follower.
    apply_faults(cluster, "kill", *others)
    (tmp_path / "blob").write_bytes(bytes(BLOB_BYTES))
    for _ in range(batch_count):
        crash_clients_during_puts(cluster, tmp_path / "blob")
    apply_faults(cluster, "stop", holder)
    apply_faults(cluster, "restart", *others)
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, b"value"), make_keys(4000, 1000))) == {OK}
    apply_faults(cluster, "restart", holder)
    cluster.wait_for_node(holder, up=True)
    apply_faults(cluster, "kill", others[1])
    result = cluster.run("rm", "key", "--timeout-s", 20, check=False)
    used_bytes = [node["used_bytes"] for node in cluster.get_nodes().values()]
    assert_promise(result.returncode == OK, (result.stderr, used_bytes, cluster.run("explain", 0).stdout.decode()))
