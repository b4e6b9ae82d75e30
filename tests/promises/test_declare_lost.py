"""`declare-lost` gives up no copy that survives."""

import json

from cluster.harness import wait_until
from promises.faults import apply_faults, apply_monitor_faults


def test_declare_lost_finds_the_copy_of_a_node_that_is_starting(start_cluster):
    """The paused monitors miss the survivor's crash, so the map shows it as up before it has registered again."""
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("clip", b"acknowledged")
    cluster.wait_until_clean()
    *wiped_nodes, survivor = cluster.run_json("locate", "clip")["voters"]
    for _ in range(15):
        apply_monitor_faults(cluster, "pause")
        apply_faults(cluster, "kill", *wiped_nodes, survivor)
        apply_faults(cluster, "wipe", *wiped_nodes)
        apply_monitor_faults(cluster, "resume")
        apply_faults(cluster, "restart", *wiped_nodes, survivor)
        for _ in range(10):
            result = cluster.run("declare-lost", "--dry-run", "--json", check=False)
            groups = json.loads(result.stdout)["groups"] if result.returncode == 0 else []
            assert all(group["survivor"] for group in groups), f"node {survivor} has a copy of each of {groups}"
    wait_until(lambda: b"1 groups restart" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")
    assert cluster.get_object("clip") == b"acknowledged"
