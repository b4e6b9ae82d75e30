"""Without monitors, a group with two healthy voters takes writes although the disk of the third has hung."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise
from promises.clients import NativeClient
from promises.faults import apply_faults, apply_monitor_faults
from promises.history import Outcome


@pytest.mark.parametrize("role", ["primary", "successor"])
def test_group_takes_writes_beside_a_hung_disk(start_cluster, role):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    voters = sorted(row["voters"], key=lambda node: node != row["primary"])
    nodes = dict(zip(("primary", "successor", "third voter"), voters))
    with contextlib.closing(NativeClient(cluster.config_path, 10_000)) as client:
        assert client.put("key", "first:100", None).outcome is Outcome.OK
        apply_monitor_faults(cluster, "kill")
        cluster.apply_fault("slow-disk", f"node:{nodes[role]}", sync_delay_ms=60_000)
        time.sleep(0.5)  # The node reads its injected faults periodically.
        for index in range(2000):  # More than the 64 MiB that a store buffers.
            reply = client.put(f"key-{index}", "value:60000", None)
            assert_promise(reply.outcome is Outcome.OK, f"put {index}: {reply.detail}")
        if role != "primary":
            apply_faults(cluster, "pause", nodes["primary"])
            with ThreadPoolExecutor(1) as pool:
                pool.submit(client.put, "key", "second:100", None)  # Starts the takeover.
                time.sleep(1)
                apply_faults(cluster, "resume", nodes["primary"])
        reply = client.put("key", "last:100", None)
        assert_promise(reply.outcome is Outcome.OK, reply.detail)
