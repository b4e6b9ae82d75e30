"""`ok-to-stop` must not take its approval from a monitor whose reports precede the command."""

import struct

from cluster.deployment import Deployment
from cluster.harness import fetch_metrics, wait_until
from cluster.known_issues import assert_promise

ISOLATED_GID, SERVER_GID = 61001, 61002
# Marks all traffic of monitor 0 except that with etcd and with operators.
MARK_RULES = f"""
table inet partition {{
  chain output {{
    type filter hook output priority 0;
    meta skgid {SERVER_GID} tcp dport 9000 ct mark set 1
    meta skgid {ISOLATED_GID} tcp dport 9001-9199 ct mark set 1
    udp dport 9000 ct mark set 1
    udp sport 9000 ct mark set 1
  }}
}}
"""
ISOLATION_RULES = "add rule inet partition output ct mark 1 drop\n"


class DeploymentWithGroupIds(Deployment):
    def start_process(self, name, *command):
        gid = ISOLATED_GID if name == "monitor-0" else SERVER_GID
        super().start_process(name, "setpriv", f"--regid={gid}", "--clear-groups", *command)


def test_ok_to_stop_counts_no_slow_voter(network):
    network.load_firewall_rules(MARK_RULES)
    with DeploymentWithGroupIds() as deployment:
        deployment.create(group_count=8, node_count=3)
        with deployment.config_path.open("a") as config:
            config.write("\n[injection]\nsync_delay_ms = 1\n")
        fault_path = deployment.directory / "faults"
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(3):
            deployment.start_node(node)
        deployment.wait_until_clean()
        # Node 1 leads no group during its probation, so its slow disk changes no row.
        deployment.stop_processes("node-1")
        deployment.start_node(1, "--fault-file", fault_path)
        deployment.wait_until_clean()
        clean_sample = 'kaskade_monitor_groups{state="clean"} 8'
        wait_until(lambda: clean_sample in fetch_metrics(f"{deployment.host}:9050"), "monitor 0 has all reports")
        network.load_firewall_rules(ISOLATION_RULES)
        with fault_path.open("r+b") as fault_file:
            fault_file.write(struct.pack("=I", 60_000_000))  # FaultSwitches::sync_delay_us
        deployment.put_object("key", b"value")
        deployment.wait_for_node(1, slow=True)
        codes = []
        while len(codes) < 64 and 0 not in codes:
            commands = [deployment.start_command("ok-to-stop", "node:0", "--timeout-s=5") for _ in range(16)]
            codes += [command.wait() for command in commands]
        if 0 in codes:
            deployment.stop_processes("node-0")
            result = deployment.run("put", "key", "-", "--timeout-s=5", stdin=b"value", check=False)
            assert_promise(False, f"{codes.count(0)} of {len(codes)} approvals; a put exited with {result.returncode}")
