#!/usr/bin/python3
"""The campaign of listing_campaign.py, in which each episode runs beside stand-ins that still copy their records."""

import sys

from campaign import FATAL_ACTIONS, Step, run_campaign
from listing_campaign import ListingPlanner, run_round


class StandInPlanner(ListingPlanner):
    """Few large groups and a slow network make a backfill last for seconds."""

    def __init__(self, seed: int, allow_long_outages: bool = False) -> None:
        super().__init__(seed, allow_long_outages=False)
        self.node_count = self.random.randint(self.rack_count + 1, 6)
        self.corruptible_node = self.choose_node()
        group_count = self.random.choice([1, 2])
        self.server_count = min(self.server_count, 2)
        self.tombstone_retention = 65_536  # A scan that outlasts the retention never ends (a known issue).
        self.cluster_options |= {
            "nodes": self.node_count,
            "groups": group_count,
            "index_servers": self.server_count,
            "eviction_delay_ms": 300,
            "network_delay_ms": 20,
            "sync_delay_ms": 2,
            "capacity_bytes": 1 << 30,
        }
        self.load |= {
            "ops_per_s": 200,
            "preload_objects": 8000 * group_count,
            "popularity": {"zipf": 0.3, "recent_fraction": 0.2},
            "sizes": [{"bytes": 100, "weight": 999}, {"bytes": 200_000, "weight": 1}],
        }
        self.episodes = [self.plan_compound_fault, self.plan_fault_during_peering, self.plan_rotating_quorum,
                         self.plan_cluster_power_loss, self.plan_flapping]

    def plan_episode(self) -> list[Step]:
        target = self.choose_node()
        steps = [step for step in super().plan_episode() if step.action != "wait-clean"]
        steps = [step for step in steps if step.target not in (target, "monitor:leader")]
        eviction = [Step(0, "wait-clean"), Step(0, self.random.choice(FATAL_ACTIONS), target), Step(1.5, "none", "all")]
        return eviction + steps + [Step(self.choose_delay(), "restart", target)]


if __name__ == "__main__":
    sys.exit(run_campaign(__doc__, StandInPlanner, run_round))
