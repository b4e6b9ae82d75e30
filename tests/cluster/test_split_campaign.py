"""Slices of tests/split_campaign.py, and the automatic policy beside the same faults."""

import pytest

from campaign import Planner, Step, run_episode
from cluster.harness import wait_until
from split_campaign import SplitPlanner, run_round

GROUPS_PER_NODE = 33


@pytest.mark.cores(2)
@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(2, 9))])
def test_split_campaign_round_passes(unstarted_cluster, seed):
    report = run_round(unstarted_cluster, SplitPlanner(seed), episode_count=2 if seed == 1 else 6)
    assert report["split_count"] > 0


@pytest.mark.long
@pytest.mark.cores(2)
@pytest.mark.parametrize("seed", range(1, 9))
def test_policy_splits_and_moves_groups_beside_faults(start_cluster, monkeypatch, seed):
    monkeypatch.setenv("KASKADE_SEPARATION_RECORDS", "20")
    planner = Planner(seed, allow_long_outages=False)
    planner.node_count = planner.rack_count + 2
    planner.corruptible_node = planner.choose_node()
    cluster = start_cluster(**planner.cluster_options | {"nodes": planner.rack_count, "groups": 4}, auto_split="true")
    with cluster.run_verified_load(allow_no_space=planner.fills_disks, **planner.load | {"ops_per_s": 200}):
        cluster.start(nodes=planner.node_count)
        for node in range(planner.rack_count, planner.node_count):
            wait_until(lambda: cluster.run("add", f"node:{node}", check=False).returncode == 0, f"node {node} is in")
        run_episode(cluster, list(planner.plan_rotating_quorum()), planner.rack_count)
        for _ in range(3):
            run_episode(cluster, planner.plan_episode(), planner.rack_count)
        run_episode(cluster, [Step(0, "wait-clean")], planner.rack_count)
    assert cluster.run_json("status")["group_count"] >= planner.node_count * GROUPS_PER_NODE
