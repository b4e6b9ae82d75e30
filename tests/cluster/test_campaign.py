"""A short slice of the random campaign. Run tests/campaign.py for more."""

import pytest

import listing_campaign
from campaign import Planner, run_round
from stand_in_campaign import StandInPlanner


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_campaign_round_passes(unstarted_cluster, seed):
    report = run_round(unstarted_cluster, Planner(seed, allow_long_outages=False), episode_count=4)
    assert report["epochs"] > 0


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(2, 9))])
def test_listing_campaign_round_passes(unstarted_cluster, seed):
    planner = listing_campaign.ListingPlanner(seed, allow_long_outages=False)
    report = listing_campaign.run_round(unstarted_cluster, planner, episode_count=2 if seed == 1 else 6)
    assert report["listings"] > report["failed_listings"]


@pytest.mark.long
@pytest.mark.parametrize("seed", [100, 200])
def test_stand_in_campaign_round_passes(unstarted_cluster, seed):
    report = listing_campaign.run_round(unstarted_cluster, StandInPlanner(seed), episode_count=3)
    assert report["listings"] > report["failed_listings"]


def test_plan_destroys_at_most_one_node_between_clean_states():
    for seed in range(200):
        planner = Planner(seed, allow_long_outages=True)
        damaged_nodes: set[str] = set()
        for step in (step for _ in range(20) for step in planner.plan_episode()):
            if step.action == "wait-clean":
                damaged_nodes.clear()
            if step.action in ("wipe", "rollback", "corrupt"):
                damaged_nodes.add(step.target)
            assert len(damaged_nodes) <= 1
