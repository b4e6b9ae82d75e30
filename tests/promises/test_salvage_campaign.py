"""Rule S: the journal of the last copy is damaged at random. The writes that it spares are served or quarantined."""

import contextlib
import re
import shutil

import pytest

from cluster.fault_deployment import CRASH_FAULTS, FaultDeployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.fork_scenario import ForkScenario
from promises.history import Outcome

pytestmark = pytest.mark.long

DAMAGED_BYTE_COUNT = 3
BATCH_MAGIC = (0x424B53E9).to_bytes(4, "little")


def damage_journal(directory, generator):
    """Inverts a byte of some records, since one flipped bit is corrected. Returns the keys in their batches."""
    path = max((directory / "segments").iterdir(), key=lambda path: path.read_bytes().count(b"key-"))
    data = bytearray(path.read_bytes())
    keys_by_offset = {match.start(): match[0].decode() for match in re.finditer(rb"key-\d{3}", data)}
    offsets = [*generator.sample(list(keys_by_offset), DAMAGED_BYTE_COUNT), max(keys_by_offset)]
    offsets = offsets[:-1] if generator.random() < 0.5 else offsets
    for offset in offsets:
        data[offset] ^= 0xFF
    path.write_bytes(data)
    shutil.rmtree(directory / "index", ignore_errors=True)
    batch_offsets = {data.rfind(BATCH_MAGIC, 0, offset) for offset in offsets}
    return {key for offset, key in keys_by_offset.items() if data.rfind(BATCH_MAGIC, 0, offset) in batch_offsets}


def test_each_intact_write_is_served_or_quarantined(generator):
    with FaultDeployment() as deployment:
        deployment.start_cluster(3, group_count=generator.choice((1, 4, 16)))
        with contextlib.closing(ForkScenario(deployment, generator, [], key_count=600)) as scenario:
            for _ in range(generator.choice((1, 2, 4))):
                scenario.write_random_keys(300)
                name = generator.choice(deployment.list_nodes())
                deployment.start_fault(generator.choice(CRASH_FAULTS), name)
                scenario.write_random_keys(generator.choice((0, 100)))
                deployment.end_faults(name)
                deployment.wait_until_clean()
                scenario.write_random_keys(generator.choice((0, 30)))
            deployment.wait_until_clean()
            deployment.start_fault(generator.choice(CRASH_FAULTS), *deployment.list_nodes())
            damaged_keys = damage_journal(deployment.get_data_directory("node-0"), generator)
            for name in ("node-1", "node-2"):
                shutil.rmtree(deployment.get_data_directory(name))
            deployment.end_faults(*deployment.list_nodes())

            def is_serving():
                deployment.run("declare-lost", "--yes", check=False)
                return deployment.get_status().get("unavailable_group_count") == 0

            wait_until(is_serving, "every group serves", timeout_s=60)
            scenario.displaced_values = {key: scenario.values[key] for key in scenario.values.keys() - damaged_keys}
            replies = {key: scenario.client.get(key) for key in scenario.values}
            assert_promise(all(reply.outcome is not Outcome.WRONG_ANSWER for reply in replies.values()), replies)
            scenario.values = {key: replies[key].value for key in scenario.displaced_values}
            assert "lost synced mutations" in deployment.read_log("node-0")
            scenario.assert_displaced_writes_are_listed()
            scenario.written_keys = set()
            scenario.restore_displaced_writes()
