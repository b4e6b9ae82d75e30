#!/usr/bin/python3
"""The campaign of listing_campaign.py, with forced splits of groups between the faults."""

import os
import sys
from typing import Any, Iterator
from unittest import mock

import listing_campaign
from campaign import FATAL_ACTIONS, MONITOR_TARGETS, Step, run_campaign
from cluster.harness import Cluster

MAX_FULL_SPLIT_COUNT = 4


class SplitPlanner(listing_campaign.ListingPlanner):
    """With few records in each step, a store's separation of the children lasts through the following faults."""

    def __init__(self, seed: int, allow_long_outages: bool = False) -> None:
        super().__init__(seed, allow_long_outages=False)
        self.full_split_count = 0
        self.separation_records = self.random.choice([1, 3, 20, 50_000])
        self.cluster_options |= {"groups": self.random.choice([2, 3, 4])}
        if self.random.random() < 0.3:
            self.cluster_options |= {"eviction_delay_ms": 500}
        self.episodes += [self.plan_monitor_loss_after_split, self.plan_index_loss, self.plan_sort]

    def choose_split(self) -> Step:
        splits_all = self.full_split_count < MAX_FULL_SPLIT_COUNT and self.random.random() < 0.25
        self.full_split_count += splits_all
        return Step(self.choose_delay() / 10, "split", "all" if splits_all else f"key{self.random.randrange(20)}")

    def plan_monitor_loss_after_split(self) -> Iterator[Step]:
        """A node misses the split, and can learn of it only from its peers."""
        missed = self.choose_fault(self.choose_node(), ["pause", "isolate"])
        yield from [Step(0, "wait-clean"), missed, self.choose_split()]
        faults = [Step(0, "kill", target) for target in MONITOR_TARGETS]
        yield from faults
        yield from self.plan_recovery([missed])
        yield from self.plan_with_recovery([self.choose_fault(self.choose_node())])
        yield from self.plan_recovery(faults)

    def plan_index_loss(self) -> Iterator[Step]:
        crash = self.choose_fault(self.choose_node(), FATAL_ACTIONS)
        yield from [Step(0, "wait-clean"), self.choose_split(), crash]
        yield from [Step(0, "stop", crash.target), Step(0, "lose-index", crash.target)]
        yield from self.plan_recovery([crash])
        yield Step(0, "wait-clean")

    def plan_sort(self) -> Iterator[Step]:
        """Its checkpoint also puts the records into the index, so that the next split has to separate them."""
        yield from [Step(0, "age-store", "all"), Step(self.choose_delay(), "none", "all"), self.choose_split()]
        yield from self.plan_compound_fault()

    def plan_episode(self) -> list[Step]:
        steps = super().plan_episode()
        for _ in range(self.random.randint(1, 3)):
            steps.insert(self.random.randint(0, len(steps)), self.choose_split())
        return steps


def run_round(cluster: Cluster, planner: SplitPlanner, episode_count: int) -> dict[str, Any]:
    """Starts `cluster`, and returns the report of the load. Raises AssertionError if the round fails."""
    with mock.patch.dict(os.environ, KASKADE_SEPARATION_RECORDS=str(planner.separation_records)):
        report = listing_campaign.run_round(cluster, planner, episode_count)
    report["split_count"] = cluster.run_json("status")["group_count"] - planner.cluster_options["groups"]
    print(f"  {report['split_count']} splits, with separation_records={planner.separation_records}")
    return report


if __name__ == "__main__":
    sys.exit(run_campaign(__doc__, SplitPlanner, run_round))
