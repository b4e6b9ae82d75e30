"""A large put to an unavailable group with two live voters times out, although its client has other uploads (P23)."""

import contextlib
import ctypes
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from cluster.c_api import load_library
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, apply_monitor_faults
from promises.markers import requires_rounds

NODE_COUNT = 4
ABSENT_NODE = 0
PAYLOAD = bytes(200_000)
TIMEOUT_S = 3
TIMEOUT_COUNT = 8


@requires_rounds
@pytest.mark.parametrize("has_other_puts", [False, True])
def test_put_to_a_waiting_group_times_out(start_cluster, has_other_puts):
    cluster = start_cluster(nodes=NODE_COUNT, racks=NODE_COUNT, groups=16)
    cluster.wait_until_clean()
    apply_monitor_faults(cluster, "power-loss")
    cluster.apply_fault("power-loss", "all")
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", *(node for node in range(NODE_COUNT) if node != ABSENT_NODE))
    wait_until(lambda: cluster.run_json("status")["is_map_store_ok"], "the monitors can change the map")
    cluster.wait_for_node(ABSENT_NODE, up=False)
    rows = [cluster.run_json("locate", index) for index in range(40)]
    serving_row = next(row for row in rows if ABSENT_NODE not in row["voters"])
    # A client sends its chunks to the primary, so the two groups then share that connection.
    waiting_row = next(row for row in rows if {ABSENT_NODE, serving_row["primary"]} <= set(row["voters"]))
    waiting_key, serving_key = waiting_row["key"].encode(), serving_row["key"].encode()
    library, client = load_library(), ctypes.c_void_p()
    assert library.kaskade_open_with_timeout(bytes(cluster.config_path), 1000 * TIMEOUT_S, ctypes.byref(client)) == 0

    def put_object(key):
        return library.kaskade_put(client, key, ctypes.c_size_t(len(key)), PAYLOAD, ctypes.c_size_t(len(PAYLOAD)))

    with contextlib.ExitStack() as stack:
        stack.callback(library.kaskade_close, client)
        wait_until(lambda: put_object(serving_key) == 0, "the other group serves")
        put = stack.enter_context(ThreadPoolExecutor(1)).submit(put_object, waiting_key)
        for _ in range(2 * TIMEOUT_COUNT * TIMEOUT_S):
            if has_other_puts:
                put_object(serving_key)
            if wait([put], timeout=0.5).done:
                break
        has_ended = put.done()
        assert put.result() in (4, 5)
    assert_promise(has_ended, f"no result after {TIMEOUT_COUNT} timeouts of {TIMEOUT_S} s")
