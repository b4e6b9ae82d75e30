"""A client that reaches every process but one healthy primary."""

import os
import subprocess

from cluster.known_issues import assert_promise

CLIENT_GROUP_ID = 54321
FIRST_NODE_PORT = 20000


def test_writes_and_listings_go_through_another_voter(network, start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    port = FIRST_NODE_PORT + cluster.run_json("locate", "small")["primary"]
    network.load_firewall_rules(
        "add table inet fault\n"
        "add chain inet fault output { type filter hook output priority 0; }\n"
        f"add rule inet fault output meta skgid {CLIENT_GROUP_ID} tcp dport {port} drop\n"
    )

    def run_cut_off(*arguments, stdin=b""):
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        process = cluster.start_command(*arguments, "--timeout-s", 20, group=CLIENT_GROUP_ID, **pipes)
        output, errors = process.communicate(stdin)
        assert_promise(process.returncode == 0, errors)
        return output

    payload = os.urandom(3 << 20)
    run_cut_off("put", "small", "-", "--if-absent", stdin=b"value")
    run_cut_off("put", "large", "-", stdin=payload)
    assert run_cut_off("ls") == b"large\nsmall\n"
    assert run_cut_off("get", "large", "-") == payload
    run_cut_off("rm", "small")
    assert cluster.run("ls").stdout == b"large\n"
