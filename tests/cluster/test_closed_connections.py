"""The fault `close-connections`."""

import os
import subprocess


def list_connections(pid):
    """Returns the pairs of addresses of the established TCP connections of `pid`."""
    lines = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).splitlines()
    return {tuple(line.split()[2:4]) for line in lines if f"pid={pid}," in line}


def test_puts_continue_after_closed_connections(start_cluster):
    cluster = start_cluster(nodes=3, groups=4)
    data = os.urandom(300_000)
    cluster.put_object("key", data)
    pid = cluster.get_pid("node-0")
    previous_connections = list_connections(pid)
    cluster.apply_fault("close-connections", "node:0")
    assert previous_connections and not previous_connections & list_connections(pid)
    cluster.put_object("key", data[1:])
    assert cluster.get_object("key") == data[1:]
    cluster.wait_until_clean()
    assert cluster.get_pid("node-0") == pid
