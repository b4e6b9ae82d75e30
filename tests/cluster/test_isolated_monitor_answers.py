"""A monitor that hears no node and no other monitor must not outvote the leader of a clean cluster."""

import os
import re
import time

from cluster.deployment import INITIAL_NODES, MONITORS, NODES
from cluster.harness import fetch_metrics
from cluster.known_issues import assert_promise

STATUS_EXPIRY_S = 15


def test_clean_cluster_is_not_reported_unavailable(deployment):
    """A rotation of cluster.key that omits monitor 0 cuts it off from all servers, but not from etcd and operators."""
    monitor_indexes = range(1, len(MONITORS))
    deployment.stop_processes(*NODES)
    deployment.stop_processes(*(MONITORS[index] for index in monitor_indexes))
    (deployment.directory / "cluster.key").write_text(os.urandom(32).hex())
    for index in monitor_indexes:
        deployment.start_monitor(index)
    for node in INITIAL_NODES:
        deployment.start_node(node)
    deployment.wait_until_clean()
    time.sleep(STATUS_EXPIRY_S + 1)
    for index in range(50):
        deployment.put_object(f"key-{index}", b"value")

    wrong_answers = []
    for _ in range(10):
        status = deployment.run_json("status")
        if status["unavailable_group_count"] > 0:
            wrong_answers.append((status["leader_index"], status["unavailable_group_count"], status["map_store"]))
    for index in range(len(MONITORS)):
        # The expression of KaskadeGroupsUnavailable.
        samples = dict(re.findall(r"^(\S+) (\S+)$", fetch_metrics(f"{deployment.host}:{9050 + index}"), re.MULTILINE))
        is_selected = samples["kaskade_monitor_leader"] == "1" and samples.get("kaskade_monitor_isolated") != "1"
        if is_selected and samples['kaskade_monitor_groups{state="unavailable"}'] != "0":
            wrong_answers.append(f"metrics of monitor {index}")
    assert_promise(not wrong_answers, wrong_answers)
