"""Faults that several tests inject, and the checks that follow them."""

import json
import os
import shutil
import signal

from cluster.harness import wait_until
from cluster.processes import pause_process


def send_signal(cluster, signal_number, *nodes):
    for pid in [cluster.get_pid(f"node-{node}") for node in nodes]:
        if signal_number == signal.SIGSTOP:
            pause_process(pid)
        else:
            os.kill(pid, signal_number)


def apply_faults(cluster, action, *nodes):
    for node in nodes:
        cluster.apply_fault(action, f"node:{node}")


def drain_before_payloads_move(cluster, *nodes):
    """Makes `nodes` past members of group 0, under a low throttle. Only a failed voter yields to an incomplete one."""
    cluster.run("drain", *(f"node:{node}" for node in nodes))
    for node in nodes:
        cluster.apply_fault("kill", f"node:{node}")
        wait_until(lambda: node not in cluster.run_json("explain", 0)["voters"], f"node {node} is replaced")
        cluster.apply_fault("restart", f"node:{node}")
        cluster.wait_for_node(node, up=True)


def apply_monitor_faults(cluster, action):
    for monitor in range(3):
        cluster.apply_fault(action, f"monitor:{monitor}")


def copy_etcd_directories(cluster, source_name, destination_name):
    for directory in cluster.directory.glob("etcd-*"):
        shutil.rmtree(directory / destination_name, ignore_errors=True)
        shutil.copytree(directory / source_name, directory / destination_name)


def override_witness_quorum(cluster):
    """Lets the map change without the absent witnesses, if it cannot otherwise. No group's state changes by that."""
    cluster.run("rebuild-map", "--yes")


def give_up_wiped_disks(cluster):
    """Until then a wiped disk may be one that is not mounted, so a get of a lost payload waits for it."""

    def is_declared():
        result = cluster.run("declare-lost", "--yes", "--json", check=False)
        return result.returncode == 0 and json.loads(result.stdout)["nodes"]

    wait_until(is_declared, "declare-lost gives up the wiped disks")


def wait_for_awaited_nodes(cluster, nodes):
    """Waits until `status` names exactly `nodes`, and they explain every unavailable group.

    Groups can wait only once their other voters have booted. Three witnesses form no restart quorum without one of
    them, so it first overrides theirs. A larger cluster must need no override.
    """

    def is_reported():
        status = cluster.run_json("status")
        waiting_count = sum(len(awaited["groups"]) for awaited in status["awaited_nodes"])
        named_nodes = {awaited["node"] for awaited in status["awaited_nodes"]}
        return named_nodes == set(nodes) and waiting_count >= status["unavailable_group_count"]

    if len(cluster.get_nodes()) == 3:
        override_witness_quorum(cluster)
    wait_until(is_reported, f"the nodes {nodes} are awaited")


def get_missing_counts(cluster, group):
    """Returns the number of payloads that each answering member of `group` lacks, by node ID."""
    members = cluster.run_json("explain", group)["members"]
    return {member["node"]: member["missing_count"] for member in members if "missing_count" in member}


def damage_file(path, generator, kinds=("flip", "flip", "zero", "truncate", "unlink")):
    data = bytearray(path.read_bytes())
    damage = generator.choice(kinds)
    offset = generator.randrange(len(data))
    if damage == "flip":
        data[offset] ^= 1 << generator.randrange(8)
    elif damage == "zero":
        data[offset:offset + 4096] = bytes(len(data[offset:offset + 4096]))
    print(damage, path, offset)
    path.unlink() if damage == "unlink" else path.write_bytes(data[:offset] if damage == "truncate" else data)


def assert_no_new_members(cluster):
    """A node that loses its store is refilled by the others, which hides the loss from every client."""
    generations = [node["generation"] for node in cluster.run_json("status")["nodes"]]
    assert set(generations) == {1}, f"a store was given up; the generations are {generations}"


def assert_no_damage_reports(cluster):
    """A node repairs a damaged payload from the others, which hides the damage from every client."""
    for path in cluster.directory.glob("node-*/log"):
        assert not [line for line in path.read_text().splitlines() if "damaged" in line], path


def read_all_keys_without_each_node(cluster, recorder):
    for node in range(3):
        cluster.wait_until_clean()
        apply_faults(cluster, "kill", node)
        recorder.read_all_keys()
        apply_faults(cluster, "restart", node)
