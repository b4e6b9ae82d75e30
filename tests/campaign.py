#!/usr/bin/python3
"""A seeded random campaign of faults on real processes, under verified load.

A round starts a cluster of a random shape and runs episodes on it. An episode injects faults, ends them in random
order, and may inject more while nodes catch up. A round passes if no process crashes, the cluster becomes clean without
an operator, every key is linearizable, and no request fails, except for lack of space beside a full disk.

The seed of a round fixes its cluster, load and faults, but not the timing of the processes.
"""

import argparse
import dataclasses
import json
import random
import shutil
import sys
import time
from pathlib import Path
from typing import Any, Callable, Iterator, Optional, TypeVar

from cluster.harness import RECOVERY_ACTIONS, Cluster

FATAL_ACTIONS = ["kill", "stop", "power-loss"]
MONITOR_TARGETS = ["monitor:0", "monitor:1", "monitor:2"]
# The fault model excludes a disk that loses only writes that the monitors have not yet heard of.
MIN_SNAPSHOT_AGE_S = 2.5
VOTER_EVICTION_S = 33

P = TypeVar("P", bound="Planner")


@dataclasses.dataclass(frozen=True)
class Step:
    """A fault, "lose-index", or the command "wait-clean", "drain", "add" or "split". It runs after `delay_s`."""

    delay_s: float
    action: str
    target: str = ""
    options: dict[str, object] = dataclasses.field(default_factory=dict)


class Planner:
    """Draws the cluster, the load and the episodes of one round.

    Between two clean states it destroys the data of at most one node. A clean state may hide corrupted payloads, so
    those are always on the same node.
    """

    def __init__(self, seed: int, allow_long_outages: bool) -> None:
        self.random = random.Random(seed)
        self.rack_count = self.random.choice([3, 3, 4])
        self.node_count = self.random.randint(self.rack_count, 9)
        self.corruptible_node = self.choose_node()
        self.fills_disks = self.random.random() < 0.3
        self.episodes = [
            self.plan_compound_fault,
            self.plan_compound_fault,
            self.plan_fault_during_peering,
            self.plan_rotating_quorum,
            self.plan_rotating_quorum,
            self.plan_monitor_quorum_loss,
            self.plan_cluster_power_loss,
            self.plan_flapping,
            self.plan_data_loss,
            self.plan_data_loss,
        ] + [self.plan_long_outage] * (allow_long_outages and self.random.random() < 0.3)
        self.cluster_options = {
            "nodes": self.node_count,
            "racks": self.rack_count,
            "groups": self.random.choice([4, 16, 48]),
            "sync_delay_ms": self.random.choice([0, 2, 8, 30]),
            "network_delay_ms": self.random.choice([0, 1, 5]),
            "capacity_bytes": self.random.choice([0, 1 << 30]),
        }
        self.read_policy = self.random.choice(["pair", "pair", "primary"])
        self.load: dict[str, Any] = {
            "seed": seed,
            "ops_per_s": self.random.choice([200, 600, 1500]),
            "preload_objects": self.random.choice([20, 500, 3000]),
            "popularity": {"zipf": self.random.choice([0.6, 0.99, 1.3]), "recent_fraction": 0.2},
            "sizes": [
                {"bytes": 0, "weight": 2},
                {"bytes": 700, "weight": 80},
                {"bytes": 20_000, "weight": 17},
                {"bytes": 200_000, "weight": 0.9},
                {"bytes": 3_000_000, "weight": 0.1},
            ],
        }

    def choose_node(self) -> str:
        return f"node:{self.random.randrange(self.node_count)}"

    def choose_delay(self) -> float:
        """Is log-uniform, so that faults also fall into the milliseconds of a detection or a peering."""
        return round(0.002 * 750 ** self.random.random(), 3)

    def choose_fault(self, target: Optional[str] = None, actions: Optional[list[str]] = None) -> Step:
        targets = [self.choose_node(), f"rack:{self.random.randrange(self.rack_count)}", "monitor:leader"]
        target = target or self.random.choices(targets, weights=[8, 2, 1])[0]
        may_fill = self.fills_disks and target.startswith("node")
        action = self.random.choice(actions or [name for name in RECOVERY_ACTIONS if may_fill or name != "fill-disk"])
        options: dict[str, object] = {}
        if action == "isolate" and self.random.random() < 0.6:
            options["direction"] = self.random.choice(["in", "out"])
        if action == "slow-disk":
            options["sync_delay_ms"] = self.random.choice([100, 700, 3000])
        if action == "power-loss":
            options["seed"] = self.random.getrandbits(32)
        return Step(self.choose_delay(), action, target, options)

    def choose_faults(self, count: int) -> list[Step]:
        """Only the first may hit monitor:leader, since there may be no leader afterwards."""
        faults = [self.choose_fault() for _ in range(count)]
        return faults[:1] + [fault for fault in faults[1:] if fault.target != "monitor:leader"]

    def plan_recovery(self, faults: list[Step]) -> Iterator[Step]:
        """Ends `faults` in random order, and sometimes hits a node again while others catch up."""
        pending = list(faults)
        while pending:
            fault = pending.pop(self.random.randrange(len(pending)))
            outlasts_detection = self.random.random() < 0.2
            delay_s = round(self.random.uniform(1, 3), 3) if outlasts_detection else self.choose_delay()
            yield Step(delay_s, RECOVERY_ACTIONS[fault.action], fault.target)
            if self.random.random() < 0.15:
                pending.append(self.choose_fault(self.choose_node()))
                yield pending[-1]

    def plan_with_recovery(self, faults: list[Step]) -> Iterator[Step]:
        yield from faults
        yield from self.plan_recovery(faults)

    def plan_compound_fault(self) -> Iterator[Step]:
        return self.plan_with_recovery(self.choose_faults(self.random.randint(1, 4)))

    def plan_fault_during_peering(self) -> Iterator[Step]:
        faults = [self.choose_fault(self.choose_node(), ["kill"])]
        for _ in range(self.random.randint(1, 2)):
            fault = self.choose_fault(self.choose_node(), ["kill", "power-loss", "pause", "isolate"])
            faults.append(dataclasses.replace(fault, delay_s=round(self.random.uniform(0, 0.05), 3)))
        return self.plan_with_recovery(faults)

    def plan_rotating_quorum(self) -> Iterator[Step]:
        """Makes the members' logs diverge, and then lets each pair of racks serve without the third.

        The other episodes end their faults so soon that peering nearly always hears from every member.
        """
        racks = [f"rack:{rack}" for rack in self.random.sample(range(self.rack_count), 3)]
        absent = self.choose_fault(racks.pop(), ["kill", "power-loss", "pause", "isolate"])
        yield absent
        for _ in range(self.random.randint(2, 5)):
            self.random.shuffle(racks)
            # Writes reach only racks[1] for a while. Then one of the two returns, beside the outdated rack.
            first = self.choose_fault(racks[0], ["kill", "power-loss", "pause", "isolate"])
            yield dataclasses.replace(first, delay_s=round(self.random.uniform(0.3, 1.5), 3))
            second = self.choose_fault(racks[1], ["kill", "power-loss", "pause", "isolate"])
            yield dataclasses.replace(second, delay_s=round(self.random.uniform(0, 0.3), 3))
            returning, next_absent = self.random.sample([first, second], 2)
            for fault in self.random.sample([absent, returning], 2):
                yield Step(round(self.random.uniform(0, 0.5), 3), RECOVERY_ACTIONS[fault.action], fault.target)
            racks, absent = [absent.target, returning.target], next_absent
        yield Step(1, RECOVERY_ACTIONS[absent.action], absent.target)

    def plan_monitor_quorum_loss(self) -> Iterator[Step]:
        monitors = self.random.sample(MONITOR_TARGETS, self.random.randint(2, 3))
        faults = [self.choose_fault(target, ["kill", "power-loss", "pause", "isolate"]) for target in monitors]
        return self.plan_with_recovery(faults + [self.choose_fault(self.choose_node()) for _ in range(2)])

    def plan_cluster_power_loss(self) -> Iterator[Step]:
        yield self.choose_fault("all", ["power-loss", "power-loss", "kill"])
        targets = MONITOR_TARGETS + [f"node:{node}" for node in range(self.node_count)]
        yield from self.plan_recovery([Step(0, "power-loss", target) for target in targets])

    def plan_flapping(self) -> Iterator[Step]:
        target = self.choose_node()
        for _ in range(self.random.randint(3, 6)):
            yield from self.plan_with_recovery([self.choose_fault(target)])

    def plan_long_outage(self) -> Iterator[Step]:
        """Lasts until the groups have dropped the dead voter, and then adds a second failure."""
        first = self.choose_fault(self.choose_node(), FATAL_ACTIONS)
        second = dataclasses.replace(self.choose_fault(self.choose_node()), delay_s=VOTER_EVICTION_S)
        return self.plan_with_recovery([first, second])

    def plan_data_loss(self) -> Iterator[Step]:
        damage = self.random.choice(["wipe", "rollback", "corrupt"])
        victim = self.corruptible_node if damage == "corrupt" else self.choose_node()
        yield Step(0, "wait-clean")
        if damage == "rollback":
            yield Step(0, "snapshot", victim)
            yield Step(MIN_SNAPSHOT_AGE_S, "wait-clean")
        faults = self.choose_faults(self.random.randint(0, 2))
        yield from faults
        if damage == "corrupt":
            yield Step(self.choose_delay(), damage, victim, {"seed": self.random.getrandbits(32)})
        faults.append(self.choose_fault(victim, FATAL_ACTIONS))
        yield faults[-1]
        if damage != "corrupt":
            yield Step(0, damage, victim)
        yield from self.plan_recovery(faults)
        yield Step(0, "wait-clean")

    def plan_episode(self) -> list[Step]:
        """Each episode ends all its faults. The next one may begin before the cluster is clean."""
        steps = list(self.random.choice(self.episodes)())
        if steps[0].target == "monitor:leader" or self.random.random() < 0.4:
            steps.insert(0, Step(0, "wait-clean"))
        return steps


def list_target_processes(cluster: Cluster, target: str, rack_count: int) -> set[str]:
    """For monitor:leader, returns every process that it may name."""
    kind, _, index = target.partition(":")
    names = {name: name.partition("-") for name in cluster.list_process_names()}
    if kind == "rack":
        nodes = {name: int(parts[2]) for name, parts in names.items() if parts[0] == "node"}
        return {name for name, node in nodes.items() if node % rack_count == int(index)}
    kinds = ["monitor", "etcd"] if kind == "monitor" else [kind]
    return {name for name in names if kind == "all" or names[name][0] in kinds and index in ("leader", names[name][2])}


def request_split(cluster: Cluster, target: str) -> None:
    """Splits "all" groups, or that of the key `target`. The request may fail, since the monitors may be down."""
    options = ("--json", "--timeout-s=2")
    location = cluster.run("locate", target, *options, check=False)
    if location.returncode == 0:
        groups = "--all" if target == "all" else json.loads(location.stdout)["group"]
        cluster.run("split", groups, "--force", *options, check=False)


def run_episode(cluster: Cluster, steps: list[Step], rack_count: int) -> None:
    ended: set[str] = set()
    for step in steps + [Step(0, "")]:
        time.sleep(step.delay_s)
        crashed = [name for name in cluster.list_process_names() if name not in ended and not cluster.is_running(name)]
        assert not crashed, f"{crashed} exited although no fault ended them"
        if step.action:
            print(f"  {time.strftime('%H:%M:%S')} {step.action} {step.target} {step.options or ''}", flush=True)
        if step.action == "wait-clean":
            cluster.wait_until_clean()
        elif step.action in ("drain", "add"):
            cluster.run(step.action, step.target)
        elif step.action == "split":
            request_split(cluster, step.target)
        elif step.action == "lose-index":
            shutil.rmtree(cluster.directory / step.target.replace(":", "-") / "data/index", ignore_errors=True)
        elif step.action:
            cluster.apply_fault(step.action, step.target, **step.options)
        if step.action in FATAL_ACTIONS:
            ended |= list_target_processes(cluster, step.target, rack_count)
        if step.action == "restart":
            ended -= list_target_processes(cluster, step.target, rack_count)


def run_round(cluster: Cluster, planner: Planner, episode_count: int) -> dict[str, Any]:
    """Starts `cluster`, and returns the report of the load. Raises AssertionError if the round fails."""
    cluster.start(**planner.cluster_options)
    read_policy = f"--read-policy={planner.read_policy}"
    with cluster.run_verified_load(read_policy, allow_no_space=planner.fills_disks, **planner.load) as report:
        for _ in range(episode_count):
            run_episode(cluster, planner.plan_episode(), planner.rack_count)
        run_episode(cluster, [Step(0, "wait-clean")], planner.rack_count)
    return report


def run_campaign(text: str, create_planner: Callable[..., P], run_one_round: Callable[[Cluster, P, int], Any]) -> int:
    parser = argparse.ArgumentParser(description=text, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--duration-s", type=float, default=3600, help="start no round after this time (default 3600)")
    parser.add_argument("--seed", type=int, default=1, help="seed of the first round; later rounds count up")
    parser.add_argument("--episodes", type=int, default=12, help="episodes in a round (default 12)")
    parser.add_argument("--output-directory", type=Path, default=Path("build/campaign"), help="for a failure's files")
    arguments = parser.parse_args()
    deadline = time.monotonic() + arguments.duration_s
    seed = arguments.seed
    while True:
        planner = create_planner(seed, allow_long_outages=True)
        print(f"seed {seed}: {planner.cluster_options}, {planner.read_policy} reads", flush=True)
        with Cluster() as cluster:
            try:
                report = run_one_round(cluster, planner, arguments.episodes)
            except AssertionError as error:
                directory = arguments.output_directory / f"seed-{seed}"
                status = cluster.run("status", check=False).stdout.decode(errors="replace")
                shutil.rmtree(directory, ignore_errors=True)
                shutil.copytree(cluster.directory, directory, ignore=shutil.ignore_patterns("data", "snapshot"))
                print(f"seed {seed} FAILED; the logs are in {directory}\n{error}\n{status}")
                return 1
        print(f"seed {seed} passed: {report['checked_requests']} requests in {report['duration_s']:.0f} s", flush=True)
        seed += 1
        if time.monotonic() >= deadline:
            return 0


if __name__ == "__main__":
    sys.exit(run_campaign(__doc__, Planner, run_round))
