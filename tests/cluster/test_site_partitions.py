"""Two sites lose their link. The processes of neither site, and the test's own commands, reach both."""

import os
import re
import subprocess
import time

import pytest

from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise

NODE_COUNT = 8
RACK_COUNT = 4
SITE_GROUP_IDS = (61001, 61002)


class SplitDeployment(Deployment):
    """Runs the processes of a site under its group ID, by which the firewall marks their connections."""

    def __init__(self, sites):
        if os.geteuid() != 0 or subprocess.run(["setpriv", "--keep-groups", "--regid=61001", "true"]).returncode != 0:
            pytest.skip("needs the privilege to change the group ID")
        super().__init__()
        self.sites = sites

    def start_process(self, name, *command):
        if name in self.sites:
            command = ("setpriv", "--keep-groups", f"--regid={SITE_GROUP_IDS[self.sites[name]]}", *command)
        super().start_process(name, *command)

    def mark_connections(self, network):
        """A connection between the two sites gets the mark 3."""
        rules = ""
        for name, site in self.sites.items():
            kind, index = name.split("-")
            port = int(index) + (9100 if kind == "node" else 9000)
            for match in (f"meta skgid {SITE_GROUP_IDS[site]}", f"th dport {port}"):
                rules += f"add rule inet fault output {match} ct mark set ct mark or {1 << site}\n"
        chains = "".join(
            f"add chain inet fault {hook} {{ type filter hook {hook} priority 0; }}\n" for hook in ("input", "output")
        )
        network.load_firewall_rules("add table inet fault\n" + chains + rules)


def count_node_changes(deployment):
    return len(re.findall(r"; node \d (?:up|down)", deployment.read_log("monitor-2")))


@pytest.mark.parametrize("splits_monitors", [False, True], ids=["nodes", "nodes_and_monitors"])
def test_the_marks_settle_and_one_site_serves(network, splits_monitors):
    sites_by_name = {f"node-{node}": node % RACK_COUNT // 2 for node in range(NODE_COUNT)}
    if splits_monitors:
        sites_by_name |= {"monitor-0": 0, "monitor-1": 1}
    with SplitDeployment(sites_by_name) as deployment:
        deployment.mark_connections(network)
        deployment.create(group_count=32, node_count=NODE_COUNT)
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(NODE_COUNT):
            deployment.start_node(node, rack=f"r{node % RACK_COUNT}")
        deployment.wait_until_clean()
        keys_by_site = ([], [])
        for key in (f"key-{index}" for index in range(24)):
            sites = sorted(deployment.sites[f"node-{node}"] for node in deployment.run_json("locate", key)["voters"])
            keys_by_site[sites[1]].append(key)

        network.load_firewall_rules("add rule inet fault input ct mark 3 drop\n")
        deadline = time.monotonic() + 90
        if splits_monitors:  # The witnesses are split too, so the first verdict may take longer than a quiet period.
            wait_until(lambda: " down" in deployment.read_log("monitor-2"), "a node is marked down", timeout_s=90)
        change_count = None
        while change_count != (change_count := count_node_changes(deployment)):
            assert_promise(time.monotonic() < deadline, f"the monitors have marked nodes {change_count} times")
            time.sleep(4)
        up_nodes = {node for node, status in deployment.get_nodes().items() if status["up"]}
        assert_promise(up_nodes, "no node is up")
        site = max((0, 1), key=[deployment.sites[f"node-{node}"] for node in up_nodes].count)
        for key in keys_by_site[site]:
            result = deployment.run("put", key, "-", stdin=b"value", check=False)
            assert_promise(result.returncode == 0, result)


def test_rebuild_map_reaches_the_leader_that_has_etcd(network):
    with SplitDeployment({"monitor-0": 0, "monitor-1": 0, "monitor-2": 1}) as deployment:
        deployment.mark_connections(network)
        deployment.start_new_cluster(group_count=4)
        deployment.put_object("key", b"value")
        network.load_firewall_rules(
            "add rule inet fault input ct mark 3 drop\n"
            f"add rule inet fault output meta skgid {SITE_GROUP_IDS[1]} tcp dport 9379 drop\n"
        )
        deployment.replace_etcd(restores_snapshot=False)
        wait_until(lambda: "the map cannot change" in deployment.read_log("monitor-2"), "monitor 2 misses etcd")
        result = deployment.run("rebuild-map", "--timeout-s", 60, check=False)
        assert_promise(result.returncode == 0, result)
        assert deployment.get_object("key") == b"value"
