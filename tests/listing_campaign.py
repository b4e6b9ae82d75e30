#!/usr/bin/python3
"""The random campaign of campaign.py with listings, faults of index servers, drains, and a consumer of the changes.

Besides the checks of that campaign, each page must be linearizable. At the end of a round each index server, the usage
and the consumer's copy must equal a listing of the nodes.
"""

import contextlib
import json
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Iterator

from campaign import Planner, Step, run_campaign, run_episode
from cluster.harness import Cluster, run_kaskade, wait_until
from cluster.index_servers import set_tombstone_retention, wait_until_current, write_config_with_servers
from cluster.status_codes import UNAVAILABLE

INDEX_FAULTS = ["kill", "kill", "stop", "power-loss", "pause", "isolate", "slow-network"]


class ListingPlanner(Planner):
    """Faults of index servers are unlimited, since those hold no copy that counts."""

    def __init__(self, seed: int, allow_long_outages: bool) -> None:
        super().__init__(seed, allow_long_outages)
        self.server_count = self.random.choice([1, 2, 4])
        self.tombstone_retention = self.random.choice([1, 20, 65_536])
        self.interface = self.random.choice(["native", "native", "s3"])
        self.read_policy = self.read_policy if self.interface == "native" else "pair"
        self.cluster_options |= {"index_servers": self.server_count, "s3": self.interface == "s3"}
        self.load["ops_per_s"] = self.random.choice([200, 600])
        self.load["mix"] = {"list": 1, "get": 2, "create": 2, "overwrite": 3, "delete": 1.8}
        self.episodes += [self.plan_drain] * 2 * (self.node_count > self.rack_count)

    def plan_drain(self) -> Iterator[Step]:
        """Node 0 shares its rack with another node."""
        yield Step(0, "wait-clean")
        yield Step(0, "drain", "node:0")
        yield from self.plan_compound_fault()
        yield Step(0, "wait-clean")
        yield Step(0, "add", "node:0")

    def plan_index_fault(self, target: str) -> list[list[Step]]:
        """Returns sequences of steps. Other steps may run between two sequences."""
        action = self.random.choice(INDEX_FAULTS)
        damage = self.random.choice(["none", "wipe", "rollback", "snapshot"])
        fault = [Step(self.choose_delay(), action, target)]
        if damage != "none":
            fault += [Step(0, "kill", target), Step(0, damage, target)]
        return [fault, [Step(self.choose_delay(), "restart", target)]]

    def plan_episode(self) -> list[Step]:
        sequences = [[step] for step in super().plan_episode()]
        targets = [f"index:{server}" for server in range(self.server_count)]
        for target in self.random.sample(targets, self.random.randint(0, len(targets))):
            first, last = sorted(self.random.randint(1, len(sequences)) for _ in range(2))
            fault, recovery = self.plan_index_fault(target)
            sequences.insert(last, recovery)
            sequences.insert(first, fault)
        steps = [step for sequence in sequences for step in sequence]
        # The target "all" includes these processes.
        return steps + [Step(0, "restart", target) for target in targets + ["gateway"] * (self.interface == "s3")]


class ChangeConsumer:
    """Keeps the version of each key by the rules of docs/changes.md."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.objects: dict[str, dict[str, Any]] = {}
        self.marked_keys: set[str] = set()
        self.rescan_count = 0

    def read_changes(self, timeout_s: float = 60) -> bool:
        """Returns whether the copy is current."""
        options = ("--json", "--cursor", self.cluster.directory / "cursor", f"--timeout-s={timeout_s}")
        result = self.cluster.run("changes", *options, check=False)
        assert result.returncode in (0, UNAVAILABLE), result.stderr
        for line in result.stdout.splitlines():
            self.apply_change(json.loads(line))
        return result.returncode == 0

    def apply_change(self, change: dict[str, Any]) -> None:
        def is_in_range(key: str) -> bool:
            return bool(change["first_hash"] <= self.objects[key]["hash"] <= change["last_hash"])

        assert change["change"] != "loss", change
        if change["change"] == "rescan":
            self.rescan_count += 1
            self.marked_keys |= set(filter(is_in_range, self.objects))
        elif change["change"] == "rescan-end":
            for key in list(filter(is_in_range, self.marked_keys)):
                self.apply_change({"change": "delete", "key": key})
        else:
            self.marked_keys.discard(change["key"])
            previous = self.objects.pop(change["key"], None)
            if change["change"] == "put":
                assert not previous or parse_version(previous) <= parse_version(change), (previous, change)
                self.objects[change["key"]] = change

    @contextlib.contextmanager
    def follow_changes(self, generator: random.Random) -> Iterator[None]:
        stop_event = threading.Event()

        def read_until_stopped() -> None:
            while not stop_event.wait(generator.choice([0, 0.3, 2])):
                self.read_changes(timeout_s=generator.choice([0.2, 2]))

        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(read_until_stopped)
            try:
                yield
            finally:
                stop_event.set()
            future.result()


def parse_version(entry: dict[str, Any]) -> list[int]:
    return [int(number) for number in entry["version"].split(".")]


def assert_equal_copies(cluster: Cluster, planner: ListingPlanner, consumer: ChangeConsumer) -> None:
    """Requires that the cluster has no load."""

    def list_objects(config_path: object) -> dict[str, Any]:
        prefix = ".s3/o/" if planner.interface == "s3" else ""
        lines = run_kaskade("-c", config_path, "--admin", "ls", prefix, "--json").stdout.splitlines()
        return {entry["key"][entry["key"].rindex("bench/"):]: entry for entry in map(json.loads, lines)}

    expected = list_objects(write_config_with_servers(cluster, "direct.toml", []))
    assert consumer.read_changes()
    versions = {key: entry["version"] for key, entry in consumer.objects.items()}
    assert versions == {key: entry["version"] for key, entry in expected.items()}, "the consumer's copy differs"
    wait_until_current(cluster)
    for server in range(-1, planner.server_count // 2):
        if server >= 0:  # The first server of a slice hides the second.
            cluster.apply_fault("kill", f"index:{server}")
        assert list_objects(cluster.config_path) == expected, "the index differs"
        wait_until(lambda: cluster.run_json("usage")["exact"], "the usage is exact")
        usage = cluster.run_json("usage")
        assert usage["total"]["objects"] == len(expected), usage
        if planner.interface == "native":
            assert usage["total"]["bytes"] == sum(entry["size"] for entry in expected.values()), usage


def run_round(cluster: Cluster, planner: ListingPlanner, episode_count: int) -> dict[str, Any]:
    """Starts `cluster`, and returns the report of the load. Raises AssertionError if the round fails."""
    cluster.start(**planner.cluster_options)
    set_tombstone_retention(cluster, planner.tombstone_retention, **planner.cluster_options)
    for server in range(planner.server_count):
        cluster.apply_fault("snapshot", f"index:{server}")
    consumer = ChangeConsumer(cluster)
    argument = "--interface=s3" if planner.interface == "s3" else f"--read-policy={planner.read_policy}"
    load = cluster.run_verified_load(argument, allow_no_space=planner.fills_disks, allow_outage=True, **planner.load)
    with load as report, consumer.follow_changes(random.Random(planner.load["seed"])):
        for _ in range(episode_count):
            run_episode(cluster, planner.plan_episode(), planner.rack_count)
        run_episode(cluster, [Step(0, "wait-clean")], planner.rack_count)
    assert_equal_copies(cluster, planner, consumer)
    print(f"  {report['listings']} listings, {report['failed_listings']} failed; {consumer.rescan_count} rescans")
    return report


if __name__ == "__main__":
    sys.exit(run_campaign(__doc__, ListingPlanner, run_round))
