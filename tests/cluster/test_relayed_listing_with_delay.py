"""A listing that is relayed around a cut between the client and one node may take as long as a direct one."""

import subprocess

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.status_codes import OK

CLIENT_GROUP_ID = 54321
NODE_0_PORT = 20000
NODE_COUNT = 6


@pytest.mark.parametrize("delay_ms, key_count", [(100, 25_000), (300, 100)])
def test_relayed_listing_succeeds_on_a_network_with_delay(network, start_cluster, delay_ms, key_count):
    cluster = start_cluster(nodes=NODE_COUNT, groups=24)
    with BulkClient(cluster) as client:
        results = run_requests(lambda key: client.put_object(key, b"x", bytes(1000)), make_keys(key_count, 40))
        assert set(results) == {OK}
    network.load_firewall_rules(
        "add table inet fault\n"
        "add chain inet fault output { type filter hook output priority 0; }\n"
        f"add rule inet fault output meta skgid {CLIENT_GROUP_ID} tcp dport {NODE_0_PORT} reject with tcp reset\n"
    )
    for node in range(NODE_COUNT):
        cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=delay_ms)
    for _ in range(2):
        process = cluster.start_command("ls", group=CLIENT_GROUP_ID, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, errors = process.communicate()
        assert_promise(process.returncode == 0 and output.count(b"\n") == key_count, errors)
