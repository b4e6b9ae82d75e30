"""Large transfers of a client whose link takes seconds for one chunk."""

import os
import subprocess
from pathlib import Path

import pytest

from cluster.known_issues import assert_promise

PAYLOAD = os.urandom(2 << 20)


def select_ports(port_range):
    """Sets the local ports of later connections in the calling thread's network namespace."""
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(port_range)


def limit_later_connections(network, rate):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for class_id, port_field in (("1:2", "sport"), ("1:3", "dport")):
        commands += [
            f"class add dev lo parent 1: classid {class_id} htb rate {rate} quantum 1500",
            f"filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff match ip {port_field} 49152 0xc000"
            f" flowid {class_id}",
        ]
    network.configure_traffic_control(*commands)
    select_ports("49152 60999")


@pytest.mark.parametrize("command", ["put", "get"])
def test_transfer_goes_on_while_its_bytes_move(network, start_cluster, command):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    select_ports("32768 49151")
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("get", PAYLOAD)
    limit_later_connections(network, "1500kbit")  # A chunk takes longer than the timeout.
    result = cluster.run(command, command, "-", "--timeout-s", 5, stdin=PAYLOAD, check=False)
    select_ports("32768 49151")
    assert_promise(result.returncode == 0, result.stderr)
    assert (result.stdout if command == "get" else cluster.get_object("put")) == PAYLOAD
