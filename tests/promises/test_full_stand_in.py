"""A stand-in whose disk fills stops no put, and gives way to a node with space."""

import pytest

from cluster.bulk_client import make_keys
from cluster.full_stores import wait_for_promise
from cluster.harness import wait_until
from cluster.index_servers import put_keys
from promises.faults import apply_faults


@pytest.mark.long
def test_full_stand_in_is_replaced(start_cluster):
    cluster = start_cluster(nodes=5, racks=5, groups=1, capacity_bytes=2**30, eviction_delay_ms=300)

    def get_row():
        return cluster.run_json("explain", 0)

    apply_faults(cluster, "kill", get_row()["voters"][2])
    full_node = wait_until(lambda: (row := get_row())["stand_in"] in row["voters"] and row, "a stand-in")["stand_in"]
    apply_faults(cluster, "fill-disk", full_node)
    put_keys(cluster, make_keys(5000, 200))
    wait_for_promise(lambda: full_node not in get_row()["voters"], "the full node stays a voter", timeout_s=15)
