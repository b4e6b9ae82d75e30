"""The threads of a gateway share their connections to the nodes of a large cluster."""

import contextlib
from pathlib import Path

import pytest

from cluster.harness import wait_until
from s3.endpoint import run_gateway

THREAD_COUNT = 4
NODE_COUNT = 6
LOAD = {
    "ops_per_s": 300,
    "mix": {"get": 5, "head": 1, "create": 2, "overwrite": 2, "delete": 1, "list": 0.1},
    "sizes": [{"bytes": 1000, "weight": 30}, {"bytes": 200_000, "weight": 3}, {"bytes": 3_000_000, "weight": 0.3}],
}


@contextlib.contextmanager
def replace_gateway(cluster, max_unshared_node_count):
    """Yields the pid of the gateway that `bench` then uses."""
    options = ["--cache-mib=0", f"--max-node-connections={2 * (THREAD_COUNT + 1) * max_unshared_node_count}"]
    with run_gateway(cluster, *options, thread_count=THREAD_COUNT) as (endpoint, pid):
        cluster.apply_fault("kill", "gateway")
        environment = cluster.read_s3_environment() | {"AWS_ENDPOINT_URL": endpoint.url}
        (cluster.directory / "s3.env").write_text("".join(f"{name}={value}\n" for name, value in environment.items()))
        yield pid


def count_pool_threads(pid):
    count = 0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            count += (task / "comm").read_text() == "kaskade-pool\n"
    return count


def count_node_connections(pid):
    """Counts the established TCP connections of `pid` to the test bed's node ports."""
    sockets = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(str(descriptor.readlink()))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    node_ports = range(20000, 20000 + NODE_COUNT)
    return len({row[9] for row in rows
                if f"socket:[{row[9]}]" in sockets and row[3] == "01" and int(row[2].split(":")[1], 16) in node_ports})


@pytest.mark.cores(2)
def test_shared_connections_carry_verified_load_through_faults(start_cluster):
    cluster = start_cluster(nodes=NODE_COUNT, s3=True)
    with replace_gateway(cluster, 0) as pid, cluster.run_verified_load("--interface", "s3", **LOAD):
        wait_until(lambda: count_node_connections(pid) >= NODE_COUNT, "connections to all nodes")
        for action, end_action, node in (("kill", "restart", 1), ("pause", "resume", 2)):
            cluster.apply_fault(action, f"node:{node}")
            cluster.wait_for_node(node, up=False)
            cluster.apply_fault(end_action, f"node:{node}")
            cluster.wait_until_clean()
        assert count_node_connections(pid) <= 2 * NODE_COUNT


@pytest.mark.cores(2)
def test_threads_start_to_share_when_the_cluster_grows(start_cluster):
    cluster = start_cluster(nodes=NODE_COUNT, s3=True)
    with replace_gateway(cluster, NODE_COUNT) as pid, cluster.run_verified_load("--interface", "s3", **LOAD):
        assert count_pool_threads(pid) == 0
        cluster.start(nodes=NODE_COUNT + 1)
        wait_until(lambda: count_pool_threads(pid) > 0, "the pool's start")
        cluster.wait_until_clean()
