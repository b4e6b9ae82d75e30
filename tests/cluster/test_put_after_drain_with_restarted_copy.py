"""The timeout of a put limits only the time without progress, also if nodes restart during its copy (P23, P27)."""

import contextlib
import time

import pytest

from cluster.harness import wait_until
from cluster.test_put_after_drain_on_slow_links import SLOW_MBIT_PER_S
from cluster.test_put_ending_after_drain import MIB, run_put_beyond_drain
from cluster.test_streamed_put_during_crashes import count_staged_bytes
from promises.faults import apply_faults
from promises.markers import requires_rounds


def wait_for_copies(cluster, size_mib):
    """Returns the voters, once each has staged over `size_mib`."""
    voters = cluster.run_json("locate", "key")["voters"]

    def have_staged_bytes():
        with contextlib.suppress(FileNotFoundError):
            return all(count_staged_bytes(cluster, node) > size_mib * MIB for node in voters)

    wait_until(have_staged_bytes, f"the voters have copied {size_mib} MiB")
    return voters


def restart_nodes(cluster, nodes):
    for node in nodes:
        apply_faults(cluster, "kill", node)
        apply_faults(cluster, "restart", node)
        cluster.wait_until_clean()


@requires_rounds
@pytest.mark.parametrize("has_slow_period", [False, True])
def test_put_outlives_restarts_of_the_sources(start_cluster, has_slow_period):
    cluster = start_cluster(nodes=6, groups=1)
    former_voters = cluster.run_json("locate", "key")["voters"]
    with run_put_beyond_drain(cluster, size_mib=32, timeout_s=20, mbit_per_s=30):
        wait_for_copies(cluster, size_mib=8)
        if has_slow_period:
            cluster.apply_fault("limit-link", "all", mbit_per_s=SLOW_MBIT_PER_S)
            time.sleep(14)  # The requests to all sources time out, so each voter uses the long timeout.
            cluster.apply_fault("limit-link", "all", mbit_per_s=30)
            wait_for_copies(cluster, size_mib=14)
        restart_nodes(cluster, former_voters)


@requires_rounds
@pytest.mark.parametrize("restart_count", [1, 2])
def test_put_outlives_restarts_of_the_new_voters(start_cluster, restart_count):
    cluster = start_cluster(nodes=6, groups=1)
    with run_put_beyond_drain(cluster, size_mib=48, timeout_s=10, mbit_per_s=30):
        restart_nodes(cluster, wait_for_copies(cluster, size_mib=41)[:restart_count])
