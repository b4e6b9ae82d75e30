"""Without monitors, a group serves through the loss of one voter, also while another voter catches up from it."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise
from promises.clients import NativeClient
from promises.faults import apply_faults, apply_monitor_faults, send_signal
from promises.history import Outcome


@pytest.fixture
def cluster(start_cluster):
    new_cluster = start_cluster(nodes=3, groups=1)
    new_cluster.wait_until_clean()
    return new_cluster


@pytest.fixture
def client(cluster):
    with contextlib.closing(NativeClient(cluster.config_path, 15_000)) as new_client:
        assert new_client.put("key", "first:100", None).outcome is Outcome.OK
        yield new_client


def get_roles(cluster):
    """Returns the primary, its successor and the third voter."""
    row = cluster.run_json("locate", "key")
    return sorted(row["voters"], key=lambda node: node != row["primary"])


def create_backlog(cluster, client, node):
    """Leaves `node` cut off from its peers, and further behind than the log in memory reaches."""
    apply_faults(cluster, "ignore-peers", node)
    for index in range(12_000):
        assert client.put(f"key-{index}", "backlog:500", None).outcome is Outcome.OK


def start_catch_up(cluster, node, is_slow):
    apply_faults(cluster, "heal", node)
    if is_slow:  # The 94 pages then take 6 s.
        cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=30)


def assert_group_serves(cluster, client):
    reply = client.put("key", "last:100", None)
    apply_monitor_faults(cluster, "restart")
    cluster.put_object("key", b"the monitors have returned")
    assert_promise(reply.outcome is Outcome.OK, reply.detail)


@pytest.mark.parametrize("is_catching_up", [False, True])
def test_primary_fails_while_the_third_voter_catches_up(cluster, client, is_catching_up):
    primary, _, third_voter = get_roles(cluster)
    apply_monitor_faults(cluster, "kill")
    create_backlog(cluster, client, third_voter)
    start_catch_up(cluster, third_voter, is_slow=is_catching_up)
    time.sleep(2.5)
    apply_faults(cluster, "kill", primary)
    apply_faults(cluster, "heal", third_voter)
    assert_group_serves(cluster, client)


@pytest.mark.parametrize("is_catching_up", [False, True])
def test_third_voter_fails_while_the_winner_catches_up(cluster, client, is_catching_up):
    primary, successor, third_voter = get_roles(cluster)
    apply_monitor_faults(cluster, "kill")
    create_backlog(cluster, client, successor)
    apply_faults(cluster, "pause", primary)
    start_catch_up(cluster, successor, is_slow=is_catching_up)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(client.put, "key", "second:100", None)  # Starts the takeover.
        time.sleep(2.5)
        apply_faults(cluster, "kill", third_voter)
        apply_faults(cluster, "resume", primary)
        apply_faults(cluster, "heal", successor)
        assert_group_serves(cluster, client)


def test_voter_that_is_marked_down_resumes_and_offers_a_ballot(cluster, client):
    """The successor refuses that ballot, so only the primary can end the promise."""
    primary, _, third_voter = get_roles(cluster)
    send_signal(cluster, signal.SIGSTOP, third_voter, primary)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(client.put, "key", "second:100", None)  # Its request for a takeover waits in a socket.
        time.sleep(0.3)
        send_signal(cluster, signal.SIGCONT, primary)
    cluster.wait_for_node(third_voter, up=False)
    cluster.wait_for_node(primary, up=True)
    assert client.put("key", "third:100", None).outcome is Outcome.OK
    primary, successor = [node for node in get_roles(cluster) if node != third_voter]
    apply_monitor_faults(cluster, "kill")
    send_signal(cluster, signal.SIGSTOP, primary)
    send_signal(cluster, signal.SIGCONT, third_voter)
    time.sleep(0.5)
    send_signal(cluster, signal.SIGCONT, primary)
    apply_faults(cluster, "kill", successor)
    reply = client.put("key", "last:100", None)
    assert_promise(reply.outcome is Outcome.OK, reply.detail)
