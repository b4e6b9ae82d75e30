"""`status` prefers the leader of most monitors to an isolated monitor that answers sooner."""

import contextlib
import os

from cluster.deployment import INITIAL_NODES, MONITORS, NODES
from cluster.harness import fetch_metrics, wait_until

HEALTHY_LEADER_SAMPLES = {"kaskade_monitor_leader 1", "kaskade_monitor_isolated 0"}


def is_healthy_leader(deployment, index):
    with contextlib.suppress(OSError):  # The monitor does not listen yet.
        return HEALTHY_LEADER_SAMPLES <= set(fetch_metrics(f"{deployment.host}:{9050 + index}").splitlines())


def test_status_waits_for_the_leader_whose_etcd_is_slow(deployment):
    """A rotation of cluster.key that omits monitor 0 cuts it off from all servers, but not from etcd and operators."""
    deployment.stop_processes(*NODES, *MONITORS[1:])
    (deployment.directory / "cluster.key").write_text(os.urandom(32).hex())
    for index in (1, 2):
        deployment.start_monitor(index)
    for node in INITIAL_NODES:
        deployment.start_node(node)
    deployment.wait_until_clean()
    deployment.stop_processes(*MONITORS[1:])
    with deployment.config_path.open("a") as config:
        config.write("\n[injection]\nsync_delay_ms = 1100\n")
    for index in (1, 2):
        deployment.start_monitor(index)
    wait_until(lambda: any(is_healthy_leader(deployment, index) for index in (1, 2)), "monitor 1 or 2 leads")
    assert deployment.run_json("status")["leader_index"] != 0
