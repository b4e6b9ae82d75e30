"""A salvage that finds truncated log entries leaves no two records of one group with the same index.

Every scan by index continues after the last index of its page, and a catch-up page with a repeated index is invalid.
"""

import random
import time

import pytest

from cluster.bulk_client import BulkClient, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, apply_monitor_faults
from promises.stores import list_segments, read_segments

MARKER = b"payload-of-the-damaged-batch"


def zero_batch_header(cluster, node, payload=MARKER):
    (path,) = [path for path in list_segments(cluster, node) if payload in path.read_bytes()]
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(payload) - 32)
        file.write(bytes(32))


def create_truncated_entries(start_cluster, count):
    """Returns a clean cluster, the node whose journal has `count` truncated puts, the other nodes, and the keys."""
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("marker", MARKER)
    cluster.wait_until_clean()
    node = cluster.run_json("locate", "key")["primary"]
    others = [other for other in range(3) if other != node]
    with BulkClient(cluster, timeout_s=1) as client:
        assert client.put_object(b"first", b"value") == 0
        apply_monitor_faults(cluster, "pause")  # Only makes the number of truncated entries deterministic.
        apply_faults(cluster, "kill", *others)
        keys = [b"truncated/%d" % index for index in range(count)]
        assert 0 not in run_requests(lambda key: client.put_object(key, b"never committed"), keys, False, 500)
    apply_faults(cluster, "kill", node)
    assert b"never committed" in read_segments(cluster, node)
    apply_monitor_faults(cluster, "resume")
    apply_faults(cluster, "restart", *others)
    generator = random.Random(1)
    keys = [b"acknowledged/%d" % generator.randrange(4 * count + 1000) for _ in range(count + 10)]
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, b"value"), keys, thread_count=1)) == {0}
    apply_faults(cluster, "restart", node)
    cluster.wait_until_clean()
    expected_keys = {*keys, b"marker", b"first"}
    assert list_keys(cluster) == expected_keys
    return cluster, node, others, expected_keys


def list_keys(cluster):
    return {line.split()[-1] for line in cluster.run("ls").stdout.splitlines()}


def move_primary(cluster, node):
    """Restarts each primary until `node`, which must be the preferred one, succeeds it. That can take its probation."""
    deadline = time.monotonic() + 600
    while (primary := cluster.run_json("locate", "key")["primary"]) != node:
        assert time.monotonic() < deadline, f"timeout: node {node} is not the primary"
        apply_faults(cluster, "stop", primary)
        apply_faults(cluster, "restart", primary)
        cluster.wait_until_clean()


@pytest.mark.parametrize("check", ["listing", "refill"])
def test_a_rebuild_erases_every_truncated_entry(start_cluster, check):
    cluster, node, others, expected_keys = create_truncated_entries(start_cluster, 2000)
    apply_faults(cluster, "kill", node)
    zero_batch_header(cluster, node)
    apply_faults(cluster, "restart", node)
    cluster.wait_for_node(node, up=True, generation=2)
    cluster.wait_until_clean()
    move_primary(cluster, node)
    if check == "listing":
        extra_keys = sorted(list_keys(cluster) - expected_keys)
        values = [cluster.run("get", key.decode(), "-", check=False).stdout for key in extra_keys]
        apply_faults(cluster, "stop", node)
        later_codes = [cluster.run("head", key.decode(), check=False).returncode for key in extra_keys]
        assert_promise(not extra_keys, f"{extra_keys} read as {values}, and give {later_codes} after a failover")
    else:
        cluster.replace_disk(others[0])
        cluster.wait_for_node(others[0], up=True, generation=2)
        result = cluster.run("wait-clean", "--timeout-s", 20, check=False)
        assert_promise(result.returncode == 0, cluster.read_log(f"node-{others[0]}").splitlines()[-1])


def test_declare_lost_restarts_a_group_from_a_salvaged_copy(start_cluster):
    cluster, node, others, _ = create_truncated_entries(start_cluster, 4)
    apply_faults(cluster, "kill", node, *others)
    zero_batch_header(cluster, node)
    apply_faults(cluster, "wipe", *others)
    apply_faults(cluster, "restart", node, *others)
    for member in range(3):
        cluster.wait_for_node(member, up=True, generation=2)
    wait_until(lambda: cluster.run("declare-lost", "--yes", check=False).returncode == 0, "declare-lost succeeds", 60)
    result = cluster.run("get", "first", "-", "--timeout-s", 20, check=False)
    logs = [cluster.read_log(f"node-{other}").splitlines()[-1] for other in others]
    assert_promise(result.stdout == b"value", (result.stderr, logs))
