"""Links between some servers are cut. Clients reach every server."""

import itertools
import json
import os
import shutil
import time

from cluster.deployment import MONITORS
from cluster.full_stores import wait_for_promise
from cluster.harness import fetch_metrics, wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.status_codes import OK
from cluster.test_site_partitions import NODE_COUNT, RACK_COUNT, SplitDeployment

GROUP_COUNT = 32
NODE_NAMES = [f"node-{node}" for node in range(NODE_COUNT)]
FIRST_GROUP_ID = 61100
SETTLING_TIME_S = 18  # Longer than the timeouts of a verdict, of a handover and of a node's report.


class PartitionedDeployment(SplitDeployment):
    """Runs each server under a group ID of its own, by which the firewall matches its packets."""

    def __init__(self):
        super().__init__(sites={})
        self.ports = {name: 9000 + index for index, name in enumerate(MONITORS)}
        self.ports |= {name: 9100 + node for node, name in enumerate(NODE_NAMES)}
        self.group_ids = {name: FIRST_GROUP_ID + index for index, name in enumerate(self.ports)}

    def start_process(self, name, *command):
        if name in self.group_ids:
            command = ("setpriv", "--keep-groups", f"--regid={self.group_ids[name]}", *command)
        super().start_process(name, *command)

    def mark_links(self, network, marks_by_link):
        """Gives each connection between a pair of servers the mark of that link."""
        rules = "add table inet fault\n"
        for hook in ("input", "output"):
            rules += f"add chain inet fault {hook} {{ type filter hook {hook} priority 0; }}\n"
        for link, mark in marks_by_link.items():
            for source, destination in itertools.permutations(link):
                match = f"meta skgid {self.group_ids[source]} th dport {self.ports[destination]}"
                rules += f"add rule inet fault output {match} ct mark set {mark}\n"
        network.load_firewall_rules(rules)

    def start_with_marked_links(self, network, links, group_count=GROUP_COUNT, node_count=NODE_COUNT):
        """Starts a cluster in which each connection between a pair of servers in `links` has the mark 1."""
        self.mark_links(network, {tuple(link): 1 for link in links})
        self.create(group_count, node_count)
        self.start_etcd()
        self.start_monitors()
        for node in range(node_count):
            self.start_node(node, rack=f"r{node % RACK_COUNT}")
        self.wait_until_clean()

    def start_with_isolable_monitor(self, network):
        """Starts one group on three nodes, with the mark 1 on all links of monitor 2, that to etcd included."""
        self.ports["etcd"] = 9379
        self.group_ids["etcd"] = max(self.group_ids.values()) + 1
        links = [(MONITORS[2], name) for name in self.ports if name != MONITORS[2]]
        self.start_with_marked_links(network, links, group_count=1, node_count=3)


def cut_links(network):
    network.load_firewall_rules("add rule inet fault input ct mark 1 drop\n")


def get_status(deployment):
    result = deployment.run("status", "--json", "--timeout-s", 60, check=False)
    assert_promise(result.returncode == OK, result)
    return json.loads(result.stdout)


def count_writable_groups(deployment, keys_by_group):
    commands = [deployment.start_command("put", key, os.devnull, "--timeout-s", 3) for key in keys_by_group.values()]
    return [command.wait() for command in commands].count(OK)


def assert_status_counts_serving_groups(deployment, keys_by_group):
    """Takes the higher count of a `status` before the puts and one after them, since the map may change meanwhile."""
    statuses = [get_status(deployment)]
    writable_count = count_writable_groups(deployment, keys_by_group)
    statuses.append(get_status(deployment))
    serving_count = max(status["serving_group_count"] for status in statuses)
    assert_promise(serving_count >= writable_count, f"{writable_count} groups take puts; status has {serving_count}")


def find_keys_by_group(deployment):
    keys_by_group = {}
    for index in itertools.count():
        keys_by_group[deployment.run_json("locate", f"key-{index}")["group"]] = f"key-{index}"
        if len(keys_by_group) == GROUP_COUNT:
            return keys_by_group


@mark_known_issue("an equal partition of the nodes gets no verdict, or a wrong status", is_certain=False)
def test_equal_partition_of_the_nodes_gets_a_verdict_and_a_correct_status(network):
    sites = [[name for node, name in enumerate(NODE_NAMES) if node % RACK_COUNT // 2 == site] for site in (0, 1)]
    with PartitionedDeployment() as deployment:
        deployment.start_with_marked_links(network, itertools.product(*sites))
        keys_by_group = find_keys_by_group(deployment)
        cut_links(network)
        deadline = time.monotonic() + SETTLING_TIME_S
        while time.monotonic() < deadline:  # With writes, each node reports all its peers in the other site.
            count_writable_groups(deployment, keys_by_group)
            time.sleep(1)
        assert_status_counts_serving_groups(deployment, keys_by_group)
        assert_promise(not all(node["up"] for node in get_status(deployment)["nodes"]), "no node is marked down")


def test_status_is_correct_if_each_monitor_is_cut_off_from_one_node(network):
    with PartitionedDeployment() as deployment:
        deployment.start_with_marked_links(network, zip(MONITORS, NODE_NAMES))
        keys_by_group = find_keys_by_group(deployment)
        cut_links(network)
        time.sleep(SETTLING_TIME_S)
        assert_status_counts_serving_groups(deployment, keys_by_group)


def test_one_of_two_split_monitors_yields_if_both_hear_all_nodes(network):
    with PartitionedDeployment() as deployment:
        deployment.start_with_marked_links(network, [MONITORS[:2]])
        deployment.wait_until_monitors_are_up()
        deployment.stop_processes(MONITORS[2])
        cut_links(network)
        for node in range(RACK_COUNT):  # Both monitors commit epochs, from which each learns of its rival.
            time.sleep(1)
            deployment.stop_processes(f"node-{node}")
            deployment.start_node(node, rack=f"r{node}")

        def count_leaders():
            pages = [fetch_metrics(f"{deployment.host}:{9050 + index}") for index in range(2)]
            return sum("kaskade_monitor_leader 1" in page.splitlines() for page in pages)

        wait_for_promise(lambda: count_leaders() == 1, "2 monitors lead", timeout_s=10)


def make_monitor_0_the_leader(deployment):
    deployment.stop_processes(*MONITORS[1:])
    deployment.run("throttle", "1GB")  # The monitor that has committed the newest epoch keeps the lead.
    for index in (1, 2):
        deployment.start_monitor(index)
    deployment.wait_until_monitors_are_up()


def test_a_leader_that_is_cut_off_from_the_other_monitors_and_one_node_hands_over(network):
    with PartitionedDeployment() as deployment:
        deployment.start_with_marked_links(network, itertools.product(MONITORS[:1], [*MONITORS[1:], "node-3"]))
        make_monitor_0_the_leader(deployment)
        cut_links(network)
        time.sleep(1)
        result = deployment.run("wait-clean", "--timeout-s", 40, check=False)
        assert_promise(result.returncode == OK, result)


def test_a_rolled_back_node_that_the_leader_cannot_reach_rejoins(network):
    with PartitionedDeployment() as deployment:
        deployment.start_with_marked_links(network, [(MONITORS[0], "node-3")])
        deployment.stop_processes("node-3")
        shutil.copytree(deployment.directory / "data-3", deployment.directory / "copy-3")
        deployment.start_node(3, rack="r3")
        deployment.wait_until_clean()
        deployment.stop_processes("node-3")
        make_monitor_0_the_leader(deployment)
        cut_links(network)
        shutil.rmtree(deployment.directory / "data-3")
        (deployment.directory / "copy-3").rename(deployment.directory / "data-3")
        deployment.start_node(3, rack="r3")
        wait_for_promise(lambda: deployment.get_node_status(3)["generation"] == 2, "node 3 stays down", timeout_s=40)


def test_status_comes_from_the_monitor_that_reaches_etcd(network):
    with PartitionedDeployment() as deployment:
        deployment.start_with_isolable_monitor(network)
        cut_links(network)
        wait_until(
            lambda: "map store: etcd" in deployment.read_log(MONITORS[2]).split("loaded the map")[-1],
            "the isolated monitor finds etcd unavailable",
        )
        wait_for_promise(
            lambda: all(get_status(deployment)["leader_index"] != 2 for _ in range(5)),
            "the isolated monitor answers",
            timeout_s=20,
        )
