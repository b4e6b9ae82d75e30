"""Random faults of processes and networks, which overlap and destroy no synced data."""

import time

from cluster.harness import RECOVERY_ACTIONS
from promises.faults import apply_faults, apply_monitor_faults

CRASH_ACTIONS = ("kill", "stop", "power-loss")
NETWORK_ACTIONS = ("pause", "isolate", "slow-network", "ignore-peers")


class FaultSchedule:
    """Tracks the active fault of each node and of the monitors, so that each step can start or end one."""

    def __init__(self, cluster, generator, node_count):
        self.cluster, self.generator, self.nodes = cluster, generator, range(node_count)
        self.actions_by_node = {}
        self.monitor_action = None

    def start_fault(self, node, action):
        options = {
            "isolate": {"direction": self.generator.choice(("in", "out"))},
            "slow-network": {"network_delay_ms": self.generator.choice((5, 30, 200))},
            "limit-link": {"mbit_per_s": self.generator.choice((10, 200))} if action == "limit-link" else {},
            "slow-disk": {"sync_delay_ms": self.generator.choice((30, 300))},
        }.get(action, {})
        print(f"{time.monotonic():.3f} node {node}: {action} {options}")
        self.cluster.apply_fault(action, f"node:{node}", **options)
        self.actions_by_node[node] = action

    def end_fault(self, node):
        action = RECOVERY_ACTIONS.get(self.actions_by_node.pop(node), "heal")
        print(f"{time.monotonic():.3f} node {node}: {action}")
        apply_faults(self.cluster, action, node)

    def crash_node(self, node):
        """Leaves `node` without a process, so that its files can be changed."""
        if self.actions_by_node.get(node) == "pause":
            self.start_fault(node, self.generator.choice(("kill", "power-loss")))
        elif self.actions_by_node.get(node) not in CRASH_ACTIONS:
            self.start_fault(node, self.generator.choice(CRASH_ACTIONS))
        apply_faults(self.cluster, "stop", node)  # Completes a power loss.

    def toggle_monitors(self, action):
        """Applies `action` to all monitors and etcd members, or ends the previous one."""
        self.monitor_action, applied_action = (None, "restart") if self.monitor_action else (action, action)
        print(f"{time.monotonic():.3f} monitors: {applied_action}")
        apply_monitor_faults(self.cluster, applied_action)

    def run_steps(self, step_count, actions):
        """Each step starts or ends the fault of one node. Mostly it ends one, if two or more are active."""
        for _ in range(step_count):
            must_end_fault = self.generator.random() < (0, 0.4, 0.9)[min(2, len(self.actions_by_node))]
            node = self.generator.choice(list(self.actions_by_node) if must_end_fault else self.nodes)
            if node in self.actions_by_node:
                self.end_fault(node)
            else:
                self.start_fault(node, self.generator.choice(actions))
            time.sleep(self.generator.choice((0, 0.01, 0.05, 0.15, 0.3)))

    def end_all_faults(self):
        print(f"{time.monotonic():.3f} all: restart")
        self.actions_by_node, self.monitor_action = {}, None
        self.cluster.apply_fault("restart", "all")
