"""A restore of etcd and of most disks, which the late nodes miss. It forks the history, so rule Q applies."""

import concurrent.futures
import contextlib
import itertools
import json

from cluster.deployment import MONITORS
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import CONDITION_FAILED, OK
from promises.clients import NativeClient, create_payload
from promises.history import ABSENT, ANSWERS, Outcome

SIZE_WEIGHTS = {0: 2, 100: 20, 4096: 4, 60_000: 1, 131_073: 1, 700_000: 0.5, 1_500_000: 0.5}


class ForkScenario:
    """Tracks the value of each key in the common history, the abandoned one and the continued one."""

    def __init__(self, deployment, generator, late_nodes, key_count=60):
        self.deployment, self.generator = deployment, generator
        self.late_nodes = [f"node-{node}" for node in late_nodes]
        self.restored_nodes = [name for name in deployment.list_nodes() if name not in self.late_nodes]
        self.client = NativeClient(deployment.config_path, timeout_ms=20_000)
        self.serial_numbers = itertools.count()
        self.values = dict.fromkeys((f"key-{index:03}" for index in range(key_count)), ABSENT)
        self.written_keys = set()  # Since the snapshot, in the current history.
        self.common_values = {}
        self.displaced_values = {}  # Those of the abandoned history that a late node holds.

    def close(self):
        self.client.close()

    def write_key(self, key, size=None):
        """Puts `size` bytes, or deletes the key if that is None."""
        value = ABSENT if size is None else f"{next(self.serial_numbers)}:{size}"
        reply = self.client.delete(key, None) if size is None else self.client.put(key, value, None)
        assert reply.outcome is Outcome.OK, reply
        self.values[key] = value
        self.written_keys.add(key)

    def write_random_keys(self, write_count):
        for key in self.generator.choices(list(self.values), k=write_count):
            is_delete = self.values[key] != ABSENT and self.generator.random() < 0.25
            size = self.generator.choices(list(SIZE_WEIGHTS), list(SIZE_WEIGHTS.values()))[0]
            self.write_key(key, None if is_delete else size)

    def save_site(self, fault):
        """`fault` is "pause" for a snapshot of running disks, or "stop"."""
        self.deployment.wait_until_clean()
        self.deployment.start_fault(fault, *MONITORS)
        self.deployment.start_fault(fault, *self.deployment.list_nodes())
        self.deployment.save_control_plane("site")
        for name in self.restored_nodes:
            self.deployment.save_disk(name)
        self.deployment.end_faults(*self.deployment.list_servers())
        self.deployment.wait_until_clean()
        self.common_values, self.written_keys = dict(self.values), set()

    def list_voters(self, key):
        return {f"node-{node}" for node in self.deployment.run_json("locate", key)["voters"]}

    def restore_site(self, late_fault):
        """Applies `late_fault` to the late nodes, and starts the others from the snapshot."""
        self.deployment.wait_until_clean()
        keys = sorted(key for key in self.written_keys if self.values[key] != self.common_values[key])
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            keys = [key for key, voters in zip(keys, pool.map(self.list_voters, keys)) if voters & {*self.late_nodes}]
        self.displaced_values = {key: self.values[key] for key in keys}
        self.deployment.restore_backups("site", *MONITORS)
        self.deployment.start_fault(late_fault, *self.late_nodes)
        self.deployment.start_fault("power-loss", *self.restored_nodes)
        for name in self.restored_nodes:
            self.deployment.restore_disk(name)
        self.deployment.restore_etcd("site")
        self.deployment.end_faults(*MONITORS, *self.restored_nodes)
        self.values, self.written_keys = dict(self.common_values), set()

    def release_groups(self):
        """Confirms `trust-disks` falsely until every group serves."""

        def is_serving():
            self.deployment.run("trust-disks", "--yes", check=False)
            status = self.deployment.get_status()
            return status.get("map_store") == "ok" and status["unavailable_group_count"] == 0

        wait_until(is_serving, "every group serves", timeout_s=60)

    def declare_late_nodes_lost(self):
        self.deployment.start_fault("kill", *self.late_nodes)
        command = ("declare-lost", *(name.replace("-", ":") for name in self.late_nodes), "--yes")
        wait_until(lambda: self.deployment.run(*command, check=False).returncode == OK, "declare-lost", timeout_s=40)

    def start_late_nodes(self):
        """Waits until the cluster is clean with them, and checks that they have changed no value."""

        def are_up():
            up_nodes = {f"node-{node['id']}" for node in self.deployment.get_status().get("nodes", ()) if node["up"]}
            return up_nodes >= set(self.late_nodes)

        self.deployment.end_faults(*self.late_nodes)
        wait_until(are_up, "the late nodes are up", timeout_s=60)
        self.deployment.assert_recovery()
        self.assert_values()
        self.wait_for_former_copies()

    def assert_values(self):
        replies = {key: self.client.get(key) for key in self.values}
        assert_promise(all(reply.outcome in ANSWERS for reply in replies.values()), replies)
        wrong = {key: (reply, self.values[key]) for key, reply in replies.items() if reply.value != self.values[key]}
        assert_promise(not wrong, f"(reply, expected value) by key: {wrong}")

    def list_lost_keys(self, *options):
        """Returns the keys whose displaced value `quarantine list` lacks."""
        versions = self.deployment.run_json("quarantine", "list", *options)["versions"]
        kept_values = {
            (version["key"], version["metadata"].get("value") if version["kind"] == "put" else ABSENT)
            for version in versions
            if version["has_payload"] or version["kind"] != "put"
        }
        return [
            (key, value)
            for key, value in self.displaced_values.items()
            if value != self.values[key] and (key, value) not in kept_values
        ]

    def wait_for_former_copies(self):
        """`wait-clean` does not wait for a node to compare the copies that it is about to delete."""
        with contextlib.suppress(AssertionError):
            wait_until(lambda: not self.list_lost_keys("--truncated"), "the displaced writes are listed", timeout_s=15)

    def assert_displaced_writes_are_listed(self, *options):
        lost_keys = self.list_lost_keys(*options)
        assert_promise(not lost_keys, f"of {len(self.displaced_values)} displaced writes, unlisted are {lost_keys}")

    def restore_displaced_writes(self, *options):
        """A key that the continued history has written or deleted stays so, and its displaced value can be copied."""
        result = self.deployment.run("quarantine", "restore", "--all", "--json", *options, check=False)
        assert_promise(result.returncode in (OK, CONDITION_FAILED), result)
        outcomes = {version["key"]: version["outcome"] for version in json.loads(result.stdout)["versions"]}
        for key in outcomes.keys() - self.displaced_values.keys() - self.written_keys:
            self.values[key] = self.client.get(key).value  # A late node may hold an earlier displaced write.
        for key, value in self.displaced_values.items():
            if key not in self.written_keys:
                if outcomes.get(key) == "conflict" and self.values[key] == ABSENT:  # Its tombstone is of another term.
                    self.deployment.run("quarantine", "restore", key, "--overwrite", *options)
                self.values[key] = value
            elif value != ABSENT:
                self.deployment.run("quarantine", "restore", key, "--as", "copy", "--overwrite", *options)
                assert_promise(self.deployment.get_object("copy") == create_payload(value), (key, value))
        self.assert_values()
