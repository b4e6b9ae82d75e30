"""P50: `throttle` limits recovery traffic while the only holder of the payloads is down."""

import re
import subprocess
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.faults import apply_faults

THROTTLE_BYTES_PER_S = 100_000


def count_tcp_bytes(cluster):
    command = ["ss", "-tinH", "dst", cluster.get_host()]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return sum(map(int, re.findall(r"bytes_(?:acked|received):(\d+)", output)))


@pytest.mark.parametrize("key_size", [40, 1000])
def test_denied_pulls_obey_the_throttle(start_cluster, key_size):
    cluster = start_cluster(nodes=3, groups=1, eviction_delay_ms=60_000)
    with BulkClient(cluster) as client:
        assert set(run_requests(lambda key: client.put_object(key, bytes(4096)), make_keys(20_000, key_size))) == {OK}
    cluster.wait_until_clean()
    cluster.run("throttle", THROTTLE_BYTES_PER_S)
    for node in (1, 2):
        cluster.replace_disk(node)
        cluster.wait_for_node(node, up=True, generation=2)
        wait_until(lambda: b"learner" not in cluster.run("locate", "key").stdout, "the promotion")
        wait_until(lambda: cluster.run("explain", 0).stdout.count(b", following node") == 2, "3 voters")
    apply_faults(cluster, "stop", 0)
    time.sleep(3)  # Its connections close.
    start_time, start_bytes = time.monotonic(), count_tcp_bytes(cluster)
    time.sleep(8)
    bytes_per_s = (count_tcp_bytes(cluster) - start_bytes) / (time.monotonic() - start_time)
    # Two nodes pull, and the sum includes the traffic of the monitors and etcd.
    assert_promise(bytes_per_s < 4 * THROTTLE_BYTES_PER_S, f"{bytes_per_s:.0f} bytes/s")
