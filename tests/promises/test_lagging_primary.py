"""P5: a group with two current voters does not wait for the catch-up of the third."""

import json
import signal
import threading

import pytest

from cluster.bulk_client import BulkClient
from cluster.processes import kill_child
from promises.faults import apply_faults, send_signal
from promises.large_groups import assert_group_serves, get_description, list_followers, wait_for_explanation

pytestmark = [pytest.mark.long, pytest.mark.cores(3)]

MISSED_RECORD_COUNT = 150_000
PAUSE_S = 1
LOAD = {"duration_s": 60, "concurrency": 512, "mix": {"create": 1}, "sizes": [{"bytes": 64, "weight": 1}]}


@pytest.fixture
def cluster(start_cluster):
    new_cluster = start_cluster(nodes=3, groups=1, auto_split="false", eviction_delay_ms=60_000, network_delay_ms=5)
    new_cluster.put_object("key", b"old")
    new_cluster.wait_until_clean()
    return new_cluster


def create_backlog(cluster):
    """Kills `bench`, since its final reads could outlast the eviction delay."""

    def has_backlog(row):
        return any(member.get("commit_index", 0) > MISSED_RECORD_COUNT for member in row["members"])

    workload_path = cluster.directory / "load.json"
    workload_path.write_text(json.dumps({"load": LOAD}))
    process = cluster.start_command("bench", workload_path)
    try:
        row = wait_for_explanation(cluster, has_backlog, f"{MISSED_RECORD_COUNT} puts")
    finally:
        kill_child(process)
    assert len(row["voters"]) == 3, row


@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_takeover_does_not_wait_for_a_lagging_successor(cluster, has_trigger):
    """In the control, the third voter lags."""
    row = cluster.run_json("explain", 0)
    lagging_voter = list_followers(row)[0 if has_trigger else 1]
    with BulkClient(cluster) as client:
        assert client.get_object(b"key") == b"old"
        apply_faults(cluster, "isolate", lagging_voter)
        create_backlog(cluster)
        apply_faults(cluster, "heal", lagging_voter)
        cluster.wait_for_node(lagging_voter, up=True)
        row = wait_for_explanation(cluster, lambda row: "catching up" in get_description(row, lagging_voter),
                                   f"node {lagging_voter} catches up")
        send_signal(cluster, signal.SIGSTOP, row["primary"])
        timer = threading.Timer(PAUSE_S, send_signal, (cluster, signal.SIGCONT, row["primary"]))
        timer.start()
        try:
            assert_group_serves(client)
        finally:
            timer.join()


@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_restarted_site_does_not_wait_for_a_lagging_preferred_primary(cluster, has_trigger):
    """In the control, another voter lags."""
    apply_faults(cluster, "kill", cluster.run_json("explain", 0)["targets"][0 if has_trigger else 1])
    create_backlog(cluster)
    for action in ("kill", "restart"):
        cluster.apply_fault(action, "all")
    wait_for_explanation(cluster, lambda row: all(get_description(row, node) for node in range(3)), "3 nodes register")
    with BulkClient(cluster) as client:
        assert_group_serves(client)
