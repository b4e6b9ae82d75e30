"""etcd and all map backups are restored while the nodes still run release 0244dab, which follows any higher term."""

import itertools
import re
import shutil
import signal
import time

from cluster.deployment import INITIAL_NODES, MONITORS, NODES
from cluster.harness import fetch_metrics, wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from cluster.test_partial_partitions import PartitionedDeployment

pytestmark = requires_release

SERVERS = MONITORS + NODES
LINKS = list(itertools.combinations(SERVERS, 2))
# Each skips a random number of epochs. The one skip after the restore exceeds their sum in 1 of 24 runs.
LOST_SKIP_COUNT = 3


class MixedDeployment(PartitionedDeployment):
    """Monitors of this build, nodes of 0244dab, and a firewall that can cut each link between two servers."""

    def __init__(self, network, select_release):
        super().__init__()
        self.network = network
        self.select_release = select_release
        select_release("new")

    def start_node(self, node, *options, rack=None):
        self.select_release("old")
        super().start_node(node, "--metrics-address", f"{self.host}:{9200 + node}", *options, rack=rack)
        self.select_release("new")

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


def skip_by_restarts(deployment):
    for index in range(LOST_SKIP_COUNT):
        deployment.hand_over_to_a_restarted_monitor(f"{index + 1}GB")


def lose_a_term(deployment, voters):
    """Restores the monitors to a time before a term of which only the last of `voters` knows, and returns that term.

    That voter is cut off.
    """
    primary, follower, witness = (f"node-{node}" for node in voters)
    deployment.wait_for_backups()
    deployment.copy_backups("map", "saved")
    deployment.run_etcdctl("snapshot save etcd.snapshot")
    term = deployment.get_row()["term"]
    deployment.cut_only(([primary, follower], MONITORS))
    skip_by_restarts(deployment)
    deployment.cut_only(([primary], SERVERS), ([follower], [*MONITORS, witness]))
    wait_until(lambda: deployment.get_row()["term"] > term, "the failover")
    time.sleep(0.3)  # The witness gets that map.
    lost_term = deployment.get_row()["term"]
    restore_monitors(deployment, voters)
    return lost_term


def restore_monitors(deployment, voters):
    """Restores etcd and the backups, empties the nodes that are no `voters`, and cuts the last of `voters` off."""
    spare_nodes = [node for node in INITIAL_NODES if node not in voters]
    deployment.stop_processes(*MONITORS, *(NODES[node] for node in spare_nodes), signal_number=signal.SIGKILL)
    deployment.replace_etcd(restores_snapshot=True)
    deployment.copy_backups("saved", "map")
    deployment.start_monitors()
    for node in spare_nodes:  # They have seen the lost epochs too.
        shutil.rmtree(deployment.directory / f"data-{node}")
        deployment.start_node(node)
    deployment.cut_only(([NODES[voters[2]]], SERVERS))


def test_a_silent_voter_with_a_lost_term_replaces_no_later_write(network, select_release):
    with MixedDeployment(network, select_release) as deployment:
        deployment.start_with_one_group()
        deployment.put_object("key", b"old")
        row = deployment.get_row()
        voters = sorted(row["voters"], key=lambda node: node != row["primary"])
        primary, follower, witness = (f"node-{node}" for node in voters)
        lost_term = lose_a_term(deployment, voters)
        deployment.run("drain", f"node:{voters[2]}", "--timeout-s", 60)

        def is_replaced_or_held():
            return voters[2] not in deployment.get_row()["voters"] or deployment.run_json("status")["held_group_count"]

        wait_until(is_replaced_or_held, "the monitors continue from the snapshot")
        deployment.put_object("key", b"first")
        deployment.cut_only(([follower, witness], SERVERS))
        result = deployment.run("put", "key", "-", "--timeout-s", 2, stdin=b"second", check=False)
        others = [name for name in SERVERS if name not in (primary, follower, witness)]
        entry_count = deployment.count_appended_entries(voters[1])
        deployment.cut_only(([follower, witness], [primary, *others]))
        wait_until(lambda: deployment.count_appended_entries(voters[1]) > entry_count, "the lost term serves")
        deployment.cut_only(([follower, witness], others))

        def is_behind_or_above_lost_term():
            status = deployment.run_json("status")
            return status if status["map_store"] == "behind" or status["epoch"] > lost_term else None

        if wait_until(is_behind_or_above_lost_term, "the monitors notice a higher term")["map_store"] != "behind":
            deployment.cut_only()  # A status shows no term below the epoch, so the map just has two voters down.
        value = deployment.run("get", "key", "-", "--timeout-s", 20).stdout
        assert_promise(value == b"second" or (value == b"first" and result.returncode != 0), (value, result))
