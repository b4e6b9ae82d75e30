"""P9: the release of a blob does not make a busy group drop its results of the last 10 s."""

import itertools
import signal
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import pause_process
from cluster.status_codes import OK
from promises.faults import apply_faults, send_signal

MAX_RESULT_COUNT = 16384  # GroupOptions::max_results. A group trims once it has an eighth more.
MIN_RETENTION_S = 10  # GroupOptions::min_result_retention
MIN_RELEASE_COUNT = 32  # Their entries must span a commit, since only the end of a commit trims.
BLOB_BYTES = 140_000
RETRIED_KEY = "key-of-the-retried-put"


def get_last_index(cluster):
    return max(member.get("last_index", 0) for member in cluster.run_json("explain", 0)["members"])


def put_objects(client, count, size):
    keys = make_keys(6, 16)
    repeated_keys = itertools.islice(itertools.cycle(keys), count)
    assert set(run_requests(lambda key: client.put_object(key, bytes(size)), repeated_keys, thread_count=32)) == {OK}


def pause_put_before_its_retry(cluster, request):
    """Returns a stopped `put` whose first attempt has reached a primary that has crashed since."""
    primary = cluster.run_json("locate", RETRIED_KEY)["primary"]
    followers = {0, 1, 2} - {primary}
    send_signal(cluster, signal.SIGSTOP, *followers)
    put = cluster.start_command("put", RETRIED_KEY, cluster.config_path, "--timeout-s", 100)
    request.addfinalizer(put.kill)

    def has_entry():
        paths = [path for path in (cluster.directory / f"node-{primary}").rglob("*") if path.is_file()]
        return any(RETRIED_KEY.encode() in path.read_bytes() for path in paths)

    wait_until(has_entry, "the primary appends the put")
    pause_process(put.pid)
    apply_faults(cluster, "kill", primary)
    send_signal(cluster, signal.SIGCONT, *followers)
    apply_faults(cluster, "restart", primary)
    cluster.wait_until_clean()
    return put


@pytest.mark.parametrize("releases_blobs", [False, True])
def test_retry_succeeds_after_blob_releases_in_a_busy_group(start_cluster, request, releases_blobs):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    put = pause_put_before_its_retry(cluster, request)
    paused_nodes = [(cluster.run_json("locate", RETRIED_KEY)["primary"] + 1) % 3] if releases_blobs else []
    with BulkClient(cluster) as client:
        put_objects(client, 6, BLOB_BYTES)
        send_signal(cluster, signal.SIGSTOP, *paused_nodes)
        put_objects(client, 200, BLOB_BYTES)
        deadline = time.monotonic() + MIN_RETENTION_S
        put_objects(client, MAX_RESULT_COUNT // 8, 1)
        # The follower completes the blobs of replaced objects. Each release has two entries.
        expected_index = get_last_index(cluster) + 2 * MIN_RELEASE_COUNT if releases_blobs else 0
        send_signal(cluster, signal.SIGCONT, *paused_nodes)
        wait_until(lambda: get_last_index(cluster) >= expected_index or time.monotonic() > deadline, "the releases")
        put_objects(client, MAX_RESULT_COUNT + 512, 1)
        if time.monotonic() > deadline:
            pytest.skip(f"the puts and releases took over {MIN_RETENTION_S} s, so the group may drop earlier results")
    put.send_signal(signal.SIGCONT)
    assert_promise(put.wait() == OK, f"the retried put exited with code {put.returncode}")
