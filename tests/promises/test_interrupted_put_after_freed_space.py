"""A failover interrupts a put on full disks, and space is freed while the former primary is still down (P12, P23)."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.bulk_client import BulkClient
from cluster.full_stores import PAYLOAD
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import NO_SPACE, OK
from promises.faults import apply_faults, send_signal


@pytest.mark.parametrize("refusal_count", [0, 2])
def test_interrupted_put_has_a_known_outcome_once_space_is_freed(start_cluster, refusal_count):
    cluster = start_cluster(nodes=3, groups=1)
    with BulkClient(cluster, 28) as client, ThreadPoolExecutor(1) as pool:
        assert client.put_object(b"first", PAYLOAD) == OK
        apply_faults(cluster, "fill-disk", 0, 1, 2)
        for node in range(3):
            cluster.wait_for_node(node, full=True)
        primary = cluster.run_json("locate", "interrupted")["primary"]
        send_signal(cluster, signal.SIGSTOP, primary)
        put = pool.submit(client.put_object, b"interrupted", PAYLOAD)
        cluster.wait_for_node(primary, up=False)
        for _ in range(refusal_count):  # Each takes the 4 s after which the client abandons the interrupted put.
            assert client.put_object(b"refused", PAYLOAD) == NO_SPACE
        apply_faults(cluster, "heal", *(node for node in range(3) if node != primary))
        wait_until(lambda: client.put_object(b"later", PAYLOAD) == OK, "the group takes puts again")
        assert_promise(put.result() in (OK, NO_SPACE), f"code {put.result()}")
