"""The first scan of `changes` ends beside writes, also if it outlasts the retention of tombstones."""

import itertools
import subprocess

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.index_servers import put_keys, set_tombstone_retention
from cluster.processes import kill_child
from cluster.status_codes import OK

OPTIONS = {"nodes": 3, "groups": 1}
MAX_PUT_COUNT = 250  # They take several times as long as one scan.


@pytest.mark.long
@pytest.mark.parametrize("retention", [65_536, 2])
def test_scan_ends_beside_puts(start_cluster, retention):
    cluster = start_cluster(**OPTIONS)
    set_tombstone_retention(cluster, retention, **OPTIONS)
    put_keys(cluster, make_keys(8000, 16))
    for node in range(3):
        cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=30)
    command = cluster.start_command("changes", "--cursor", cluster.directory / "cursor", stdout=subprocess.DEVNULL)
    try:
        with BulkClient(cluster) as client:
            for _ in itertools.takewhile(lambda _: command.poll() is None, range(MAX_PUT_COUNT)):
                assert client.put_object(b"key", b"value") == OK
        assert command.poll() == 0, "the scan has not ended"
    finally:
        kill_child(command)
