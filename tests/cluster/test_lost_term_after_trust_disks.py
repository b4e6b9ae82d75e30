"""P1, P2: `trust-disks` ends holds during an upgrade, and the monitors are then restored to a time before it."""

import os
import shutil
import signal
import time

from cluster.deployment import MONITORS, NODES
from cluster.harness import wait_until
from cluster.releases import requires_release
from cluster.test_delayed_lost_term import (
    ERA_LENGTH,
    DeploymentWithFaultFiles,
    assert_delayed_message_replaces_no_write,
)
from cluster.test_lost_term_in_upgrade import SERVERS, restore_monitors
from promises.markers import requires_rounds

pytestmark = requires_release


def disconnect_commands(deployment, nodes):
    """`trust-disks` refuses if it reaches `nodes`. Also lets heartbeats pass all cuts, so that no node is down."""
    ports = ", ".join(str(deployment.ports[NODES[node]]) for node in nodes)
    deployment.network.load_firewall_rules(
        "add table inet commands\n"
        "add chain inet commands output { type filter hook output priority 1; }\n"
        f"add rule inet commands output meta skgid {os.getegid()} tcp dport {{ {ports} }} drop\n"
        "add rule inet commands output meta l4proto udp ct mark set 0\n"
    )


def enter_two_eras_and_trust_disks(deployment, witness):
    """Returns whether the group gets a term two eras later within 30 s."""
    era = deployment.run_json("status")["epoch"] // ERA_LENGTH
    deployment.stop_processes(*MONITORS, NODES[witness], signal_number=signal.SIGKILL)
    deployment.start_monitors()
    deployment.start_node(witness)
    wait_until(lambda: deployment.run_json("status")["epoch"] // ERA_LENGTH >= era + 2, "two jumps", timeout_s=30)
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        deployment.run("trust-disks", "--yes", "--timeout-s", 5, check=False)
        if deployment.get_row()["term"] // ERA_LENGTH >= era + 2:
            return True
    return False


@requires_rounds
def test_a_restore_to_a_time_before_trust_disks_hides_no_lost_term(network, select_release):
    with DeploymentWithFaultFiles(network, select_release) as deployment:
        deployment.start_with_one_group()
        deployment.put_object("key", b"old")
        row = deployment.get_row()
        voters = sorted(row["voters"], key=lambda node: node != row["primary"])
        deployment.wait_for_backups()
        deployment.copy_backups("map", "saved")
        deployment.run_etcdctl("snapshot save etcd.snapshot")
        primary, follower, witness = (NODES[node] for node in voters)
        deployment.set_sync_delay(voters[0], 600_000_000)
        shutil.copytree(deployment.directory / f"data-{voters[0]}", deployment.directory / "synced")
        disconnect_commands(deployment, voters[:2])
        deployment.cut_only(([witness], [primary]), ([follower], [*MONITORS, primary, witness]))
        if not all(enter_two_eras_and_trust_disks(deployment, voters[2]) for _ in range(2)):
            assert deployment.get_row()["term"] < 2 * ERA_LENGTH  # The terms after a restore exceed it.
            return
        row = deployment.get_row()
        time.sleep(0.3)  # The witness gets that map.
        network.load_firewall_rules("delete table inet commands\n")
        deployment.cut_only(([witness, follower], SERVERS))
        deployment.stop_processes(primary, signal_number=signal.SIGKILL)
        restore_monitors(deployment, voters)
        deployment.set_sync_delay(voters[0], 0)
        shutil.rmtree(deployment.directory / f"data-{voters[0]}")
        (deployment.directory / "synced").rename(deployment.directory / f"data-{voters[0]}")
        deployment.start_node(voters[0])
        assert_delayed_message_replaces_no_write(deployment, voters, row["term"])
