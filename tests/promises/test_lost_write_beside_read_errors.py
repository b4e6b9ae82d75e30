"""P1: a read error that passes does not destroy the acknowledged value before a lost write."""

import time

import pytest

from cluster.known_issues import assert_promise
from promises.faults import apply_faults, give_up_wiped_disks
from promises.test_lost_write import PREVIOUS_VALUE, get_voters, lose_write
from promises.test_relayed_read_error import preload_failing_read


@pytest.mark.parametrize(("size", "directory_name"), [(3_000_000, "blobs"), (100_000, "segments")])
def test_previous_value_outlives_read_errors(start_cluster, monkeypatch, tmp_path, size, directory_name):
    read_size = size if directory_name == "segments" else 0  # The replay of the journal must succeed.
    trigger_path = preload_failing_read(monkeypatch, tmp_path, directory_name, read_size)
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", PREVIOUS_VALUE[:size])
    for _ in range(2):  # After the second restart no log has the payload.
        cluster.wait_until_clean()
        apply_faults(cluster, "stop", 0, 1, 2)
        cluster.apply_fault("restart", "all")
    cluster.wait_until_clean()
    primary, holder, intact_node = get_voters(cluster)
    apply_faults(cluster, "pause", intact_node)
    cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=60000)
    trigger_path.touch()
    lose_write(cluster, damaged_node=holder, wiped_node=primary)
    time.sleep(8)
    trigger_path.unlink()
    give_up_wiped_disks(cluster)
    result = cluster.run("restore-previous", "key", check=False)
    assert_promise(result.returncode == 0, result.stderr)
    assert cluster.get_object("key") == PREVIOUS_VALUE[:size]
