"""P10, P63: while etcd is down, listings and change streams outlive the failure of a primary without any write."""

import os
import signal
import time

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import kill_child, pause_process
from cluster.status_codes import OK
from promises.faults import apply_faults

TIMEOUT_S = 15


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, groups=3, index_servers=0)
    cluster.wait_until_clean()
    for name in cluster.list_process_names():
        if name.startswith("etcd"):
            os.kill(cluster.get_pid(name), signal.SIGKILL)
    return cluster


def put_key(cluster):
    """Returns the primary of the key."""
    cluster.put_object("key", b"value")
    return cluster.run_json("locate", "key")["primary"]


def assert_command_shows_key(cluster, command):
    result = cluster.run(command, "--timeout-s", TIMEOUT_S, check=False)
    assert_promise(result.returncode == OK and b"key" in result.stdout, result.stderr)


def test_listing_replaces_a_primary_that_cannot_boot(cluster):
    primary = put_key(cluster)
    time.sleep(4)  # The followers apply the put, and then leave the primary to the client.
    apply_faults(cluster, "kill", primary)
    # The command waits for the boot.
    restart = cluster.start_command("cluster", "fault", cluster.directory, "restart", f"node:{primary}")
    try:
        wait_until(lambda: cluster.read_log(f"node-{primary}").count("registering") > 1, f"node {primary} listens")
        assert_command_shows_key(cluster, "ls")
    finally:
        kill_child(restart)


def test_listing_replaces_a_primary_that_ignores_its_peers(cluster):
    primary = put_key(cluster)
    time.sleep(4)
    apply_faults(cluster, "ignore-peers", primary)
    time.sleep(0.5)  # The node reads its injected faults periodically.
    assert_command_shows_key(cluster, "ls")


@pytest.mark.parametrize("is_silent", [False, True], ids=["crash", "pause"])
def test_change_stream_shows_the_last_write_of_a_failed_primary(cluster, is_silent):
    pid = cluster.get_pid(f"node-{put_key(cluster)}")
    pause_process(pid) if is_silent else os.kill(pid, signal.SIGKILL)
    assert_command_shows_key(cluster, "changes")
