"""Stand-ins in a cluster of 3 racks, where each shares the rack of a voter."""

import time

import pytest

from cluster.harness import wait_until
from promises.blob_load import MIB, BlobLoad
from promises.faults import apply_faults, assert_no_new_members
from promises.markers import requires_rounds
from promises.schedule import CRASH_ACTIONS, NETWORK_ACTIONS, FaultSchedule

pytestmark = requires_rounds

OPTIONS = {"nodes": 6, "racks": 3, "eviction_delay_ms": 500, "capacity_bytes": 2**30}


def fail_rack_until_stand_ins(cluster, recorder, generator, rack):
    cluster.apply_fault(generator.choice(("kill", "power-loss")), f"rack:{rack}")
    wait_until(
        lambda: all(row["stand_in"] is not None for row in cluster.explain_groups(12)),
        "every group has a stand-in",
    )
    recorder.wait_for_writes(generator.choice((10, 200)))


def test_second_rack_is_destroyed_beside_stand_ins(record_load, generator):
    """No pair lies in one rack, so the third rack has every write."""
    with record_load(**OPTIONS) as (cluster, recorder), BlobLoad(recorder, (4096, 4 * MIB)).run():
        failed_rack, destroyed_rack, _ = generator.sample(range(3), 3)
        fail_rack_until_stand_ins(cluster, recorder, generator, failed_rack)
        cluster.apply_fault("power-loss", f"rack:{destroyed_rack}")
        cluster.apply_fault("wipe", f"rack:{destroyed_rack}")
        time.sleep(generator.choice((0, 0.5, 2)))
        cluster.apply_fault("restart", "all")
        recorder.read_all_keys()


@pytest.mark.parametrize("wipes_node", [False, True])
def test_voters_and_stand_ins_fail_while_a_rack_is_down(record_load, generator, wipes_node):
    with record_load(**OPTIONS) as (cluster, recorder), BlobLoad(recorder, (4096, 4 * MIB)).run():
        schedule, failed_rack = FaultSchedule(cluster, generator, 6), generator.randrange(3)
        schedule.nodes = [node for node in range(6) if node % 3 != failed_rack]
        fail_rack_until_stand_ins(cluster, recorder, generator, failed_rack)
        for _ in range(4):
            schedule.start_fault(node := generator.choice(schedule.nodes), generator.choice(("kill", "pause")))
            time.sleep(generator.choice((0.1, 0.4, 1.5)))
            schedule.end_fault(node)
        schedule.run_steps(24, (*CRASH_ACTIONS, *NETWORK_ACTIONS, "slow-disk"))
        if wipes_node:
            schedule.crash_node(node := generator.choice(schedule.nodes))
            apply_faults(cluster, "wipe", node)
            schedule.end_fault(node)
        cluster.apply_fault("restart", f"rack:{failed_rack}")
        schedule.nodes = range(6)
        schedule.run_steps(8, (*CRASH_ACTIONS, *NETWORK_ACTIONS))
        schedule.end_all_faults()
        recorder.read_all_keys()
        if not wipes_node:
            cluster.wait_until_clean()
            assert_no_new_members(cluster)
