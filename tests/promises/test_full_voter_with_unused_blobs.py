"""A voter that the blobs of failed puts have filled frees them, and becomes a complete copy again."""

import signal
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.full_stores import wait_for_promise
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults, send_signal

BLOB_BYTES = 500_000


def fill_voter_with_failed_puts(start_cluster, capacity_mib, failed_put_count, put_count, key_size):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=capacity_mib * 2**20)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    primary = cluster.run_json("locate", "key")["primary"]
    others = [primary, (primary + 1) % 3]
    with BulkClient(cluster, timeout_s=1) as client:
        send_signal(cluster, signal.SIGKILL, *others)  # Both at once, so that the third node stays a follower.
        apply_faults(cluster, "kill", *others)
        keys, thread_count = make_keys(failed_put_count, 16), failed_put_count // 6
        assert OK not in run_requests(lambda key: client.put_object(key, bytes(BLOB_BYTES)), keys, False, thread_count)
    time.sleep(6)  # The voter asks the dead primary to release each discarded blob for 5 s.
    apply_faults(cluster, "restart", *others)
    with BulkClient(cluster) as client:
        keys = make_keys(put_count, key_size)
        assert set(run_requests(lambda key: client.put_object(key, bytes(4096)), keys)) == {OK}
    return cluster


@pytest.mark.parametrize(
    ("capacity_mib", "failed_put_count", "put_count", "key_size"),
    [
        pytest.param(32, 16, 2000, 200, id="control_with_space"),
        pytest.param(300, 1100, 900, 8, id="control_with_small_missing_set"),
        pytest.param(300, 1100, 1700, 8, id="large_missing_set"),
    ],
)
def test_voter_recovers_after_failed_puts(start_cluster, capacity_mib, failed_put_count, put_count, key_size):
    cluster = fill_voter_with_failed_puts(start_cluster, capacity_mib, failed_put_count, put_count, key_size)
    # A voter repeats its request to release a discarded blob after 38 s.
    result = cluster.run("wait-clean", "--timeout-s", 42, check=False)
    used_bytes = [node["used_bytes"] for node in cluster.get_nodes().values()]
    assert_promise(result.returncode == 0, (used_bytes, cluster.run("explain", 0).stdout.decode()))


def test_voter_at_its_write_limit_frees_blobs_and_catches_up(start_cluster):
    """It may stay full, since the blobs that the client has not discarded expire only after 5 minutes."""
    cluster = fill_voter_with_failed_puts(start_cluster, 32, 80, 2000, 200)

    def has_caught_up():
        return cluster.run("explain", 0).stdout.count(b", following node") == 2

    wait_for_promise(has_caught_up, "the voter still lacks space for its records", timeout_s=45)
