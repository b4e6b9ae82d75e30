"""A voter that the blobs of failed puts have filled frees them, even if another voter fails meanwhile."""

import signal
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, send_signal

BLOB_BYTES = 500_000


@pytest.mark.parametrize("failed_put_count", [16, 80])
def test_group_outlives_a_failure_after_failed_puts(start_cluster, failed_put_count):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=32 * 2**20)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    primary = cluster.run_json("locate", "key")["primary"]
    others = [primary, (primary + 1) % 3]
    with BulkClient(cluster, timeout_s=1) as client:
        send_signal(cluster, signal.SIGKILL, *others)  # Both at once, so that the third node stays a follower.
        apply_faults(cluster, "kill", *others)
        keys, thread_count = make_keys(failed_put_count, 16), failed_put_count // 6
        assert OK not in run_requests(lambda key: client.put_object(key, bytes(BLOB_BYTES)), keys, False, thread_count)
    time.sleep(7)  # The voter remembers each discard for 5 s.
    apply_faults(cluster, "restart", *others)
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, b"value"), make_keys(2000, 1000))) == {OK}
    apply_faults(cluster, "kill", others[1])
    result = cluster.run("rm", "key", "--timeout-s", 42, check=False)
    used_bytes = [node["used_bytes"] for node in cluster.get_nodes().values()]
    assert_promise(result.returncode == 0, (result.stderr, used_bytes, cluster.run("explain", 0).stdout.decode()))
