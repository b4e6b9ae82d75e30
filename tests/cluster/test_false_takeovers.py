"""On noisy hosts, takeovers outrun their ratification, so the map names the wrong primary in many groups."""

import time

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise

pytestmark = pytest.mark.long

EPOCH_STRIDE = 1 << 22


@pytest.fixture
def noisy_cluster(start_cluster):
    cluster = start_cluster(nodes=24, racks=6, groups=3200)
    cluster.wait_until_clean()
    with cluster.run_verified_load() as report:
        cluster.apply_fault("steal-cpu", "all", steal_percent=12, pause_ms=60)
        time.sleep(5)
        yield cluster
        cluster.apply_fault("heal", "all")
    assert report["takeovers"] > 1000


def test_cluster_stays_clean_with_few_epochs(noisy_cluster):
    start_time = time.monotonic()
    statuses = [noisy_cluster.run_json("status")]
    while time.monotonic() < start_time + 15:
        statuses.append(noisy_cluster.run_json("status"))
    epoch_count = (statuses[-1]["epoch"] - statuses[0]["epoch"]) // EPOCH_STRIDE
    assert_promise(all(status["serving"] for status in statuses), "`status` reports unavailable groups")
    assert_promise(2 * sum(status["clean"] for status in statuses) > len(statuses), "`status` is rarely clean")
    assert_promise(epoch_count <= time.monotonic() - start_time, f"{epoch_count} epochs")


def test_operator_drains_splits_and_restarts(noisy_cluster):
    cluster = noisy_cluster
    cluster.run("drain", "node:0")
    cluster.wait_until_clean()
    wait_until(lambda: cluster.run("safe-to-destroy", "node:0", check=False).returncode == 0, "node 0 is empty")
    cluster.run("split", *range(3100, 3200))
    cluster.wait_until_clean()
    for action in ("stop", "kill"):
        cluster.run("ok-to-stop", "rack:1")
        cluster.apply_fault(action, "rack:1")
        cluster.put_object(action, b"value")  # Each command is a new client, which has only the map.
        cluster.apply_fault("restart", "rack:1")
        cluster.wait_until_clean()
        assert cluster.get_object(action) == b"value"
        assert action.encode() in cluster.run("ls").stdout.split()
