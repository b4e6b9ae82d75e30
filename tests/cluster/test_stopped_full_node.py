"""KaskadeNodesFull is critical, and is only for nodes that refuse objects."""

import os
import re

from cluster.bulk_client import BulkClient, count_codes, run_requests
from cluster.harness import fetch_metrics, wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK

CAPACITY_BYTES = 12_000_000


def test_drained_and_stopped_node_does_not_count_as_full(deployment):
    weight = 100 * deployment.get_node_status(0)["capacity_bytes"] // CAPACITY_BYTES  # The share of the other nodes.
    deployment.start_node(6, "--capacity-bytes", CAPACITY_BYTES, "--weight", weight)
    wait_until(lambda: 6 in deployment.get_nodes(), "node 6 has booted")
    deployment.run("add", "node:6")
    deployment.wait_until_clean()
    with BulkClient(deployment) as client:
        keys = [b"key-%d" % index for index in range(1400)]
        results = run_requests(lambda key: client.put_object(key, os.urandom(50_000)), keys)
    assert set(results) == {OK}, count_codes(results)
    deployment.wait_for_node(6, full=True)
    deployment.run("drain", "node:6")
    deployment.stop_processes("node-6")
    deployment.wait_until_clean()
    metrics = fetch_metrics(f"{deployment.host}:{9050 + deployment.run_json('status')['leader_index']}")
    full_counts = re.findall(r'^kaskade_monitor_nodes{state="full"} (\S+)$', metrics, re.MULTILINE)
    assert_promise(full_counts == ["0"], full_counts)
