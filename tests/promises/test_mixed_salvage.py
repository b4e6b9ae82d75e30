"""A node of this build salvages its journal while the primaries still run the last release."""

import contextlib

import pytest

from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from promises.clients import NativeClient
from promises.faults import apply_faults
from promises.history import Outcome
from promises.markers import requires_rounds
from promises.stores import list_segments

pytestmark = [requires_release, requires_rounds]

KEYS = [f"clip-{index}" for index in range(12)]


def truncate_journal(cluster, node, sizes):
    """Cuts each segment to its earlier size in `sizes`. The sync mark still shows that the batches were synced."""
    for path in list_segments(cluster, node):
        with path.open("r+b") as file:
            file.truncate(sizes.get(path, 0))


def get_journal_sizes(cluster, node):
    return {path: len(path.read_bytes().rstrip(b"\0")) for path in list_segments(cluster, node)}


@pytest.mark.parametrize("releases", ["new,old,old", "new,new,new"])
def test_a_salvaged_node_does_not_roll_back_puts(start_cluster, select_release, releases):
    releases = releases.split(",")
    cluster = start_cluster(nodes=3, groups=6)

    def restart_node(node):
        select_release(releases[node])
        apply_faults(cluster, "restart", node)

    select_release("new")
    for monitor in range(3):
        for action in ("stop", "restart"):
            cluster.apply_fault(action, f"monitor:{monitor}")
        cluster.wait_until_clean()
    for node in range(3):
        if releases[node] == "new":
            apply_faults(cluster, "stop", node)
            restart_node(node)
            cluster.wait_until_clean()
    with contextlib.closing(NativeClient(cluster.config_path, timeout_ms=30_000)) as client:
        assert all(client.put(key, "old:100", None).outcome is Outcome.OK for key in KEYS)
        cluster.wait_until_clean()
        apply_faults(cluster, "stop", 2)
        assert all(client.put(key, "old:100", None).outcome is Outcome.OK for key in KEYS)
        sizes = get_journal_sizes(cluster, 0)
        assert all(client.put(key, "new:100", None).outcome is Outcome.OK for key in KEYS)
        apply_faults(cluster, "kill", 0, 1)
        truncate_journal(cluster, 0, sizes)
        restart_node(2)
        restart_node(0)
        with contextlib.closing(NativeClient(cluster.config_path, timeout_ms=500)) as early_client:
            early_values = {key: early_client.get(key).value for key in KEYS}
        restart_node(1)
        cluster.wait_until_clean()
        values = {key: client.get(key).value for key in KEYS}
        assert_promise(set(values.values()) == {"new:100"}, f"lost puts: {values}")
        assert_promise("old:100" not in early_values.values(), f"stale reads: {early_values}")
