"""A deployment in which a test can cut each link between two servers, and delay each node's syncs."""

import itertools
import re
import shutil
import struct
import time

from cluster.deployment import MONITORS, NODES
from cluster.harness import fetch_metrics, wait_until
from cluster.test_partial_partitions import PartitionedDeployment

SERVERS = MONITORS + NODES
LINKS = list(itertools.combinations(SERVERS, 2))


class FirewalledDeployment(PartitionedDeployment):
    def __init__(self, network):
        super().__init__()
        self.network = network

    def create(self, *arguments):
        super().create(*arguments)
        with self.config_path.open("a") as config:
            config.write("\n[injection]\n")

    def start_node(self, node, rack=None):
        options = ("--metrics-address", f"{self.host}:{9200 + node}", "--fault-file", self.directory / f"faults-{node}")
        super().start_node(node, *options, rack=rack)

    def set_sync_delay(self, node, delay_us):
        with (self.directory / f"faults-{node}").open("r+b") as fault_file:
            fault_file.write(struct.pack("=I", delay_us))  # FaultSwitches::sync_delay_us

    def start_with_one_group(self):
        self.mark_links(self.network, {link: mark for mark, link in enumerate(LINKS, start=1)})
        self.start_new_cluster(group_count=1)

    def cut_only(self, *link_sets):
        """Each of `link_sets` is a pair of lists of servers. All other links work."""
        cut_links = {frozenset(link) for sides in link_sets for link in itertools.product(*sides)}
        marks = [mark for mark, link in enumerate(LINKS, start=1) if frozenset(link) in cut_links]
        rules = "".join(f"add rule inet fault input ct mark {mark} drop\n" for mark in marks)
        self.network.load_firewall_rules("flush chain inet fault input\n" + rules)

    def count_appended_entries(self, node):
        page = fetch_metrics(f"{self.host}:{9200 + node}")
        return int(re.search(r"^kaskade_node_appended_entries_total (\d+)", page, re.MULTILINE)[1])

    def get_row(self):
        return self.run_json("locate", "key")

    def hand_over_to_a_restarted_monitor(self, rate):
        """A monitor that leads before it has seen a commit skips far ahead, as in the upgrade of the monitors."""
        leader = self.run_json("status")["leader_index"]
        standby = min({0, 1} - {leader})
        self.stop_processes(MONITORS[standby])
        load_count = self.read_log(MONITORS[standby]).count("loaded the map")
        self.start_monitor(standby)
        wait_until(lambda: self.read_log(MONITORS[standby]).count("loaded the map") > load_count, "the map is loaded")
        time.sleep(0.3)  # A beacon of the leader verifies that map.
        self.stop_processes(MONITORS[leader], MONITORS[2] if leader != 2 else MONITORS[1])
        self.run("throttle", rate, "--timeout-s", 60)
        for index in {0, 1, 2} - {standby}:
            self.start_monitor(index)

    def wait_for_backups(self):
        backup_paths = [self.directory / f"{name}.map" for name in MONITORS]
        wait_until(lambda: all(b"127." in path.read_bytes() for path in backup_paths), "each backup lists the nodes")

    def copy_backups(self, source_suffix, destination_suffix):
        for name in MONITORS:
            shutil.copy(self.directory / f"{name}.{source_suffix}", self.directory / f"{name}.{destination_suffix}")
