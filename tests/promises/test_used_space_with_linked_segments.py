"""P67: `used_bytes` counts a segment once while it has a hard link in damaged/."""

import time

import pytest

from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, get_data_directory
from promises import test_relayed_read_error
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.test_former_members import put_objects

SETTLING_TIME_S = 15


def preload_unreadable_first_sectors(monkeypatch, tmp_path):
    """Returns the trigger file, with which only the reads at offset 0 of each segment fail."""
    source = test_relayed_read_error.FAILING_READ_SOURCE.replace("if (IsFailing(", "if (offset == 0 && IsFailing(")
    monkeypatch.setattr(test_relayed_read_error, "FAILING_READ_SOURCE", source)
    return test_relayed_read_error.preload_failing_read(monkeypatch, tmp_path, "segments", file_name="0")


def count_file_bytes(directory):
    """Counts each inode once."""
    statuses = [path.stat() for path in directory.rglob("*") if path.is_file() and path.name != "reserve"]
    return sum({status.st_ino: status.st_size for status in statuses}.values())


@requires_rounds
@pytest.mark.parametrize("has_read_errors", [False, True])
def test_a_linked_segment_counts_once(monkeypatch, tmp_path, has_read_errors):
    with create_cluster_on_ext4({0: 64}) as cluster:
        cluster.start(nodes=3, groups=1)
        put_objects(cluster, 200, 100_000)
        cluster.wait_until_clean()
        apply_faults(cluster, "kill", 0)
        cluster.wait_for_node(0, up=False)
        if has_read_errors:
            preload_unreadable_first_sectors(monkeypatch, tmp_path).touch()
        apply_faults(cluster, "restart", 0)
        cluster.wait_for_node(0, up=True)
        time.sleep(SETTLING_TIME_S)
        directory = get_data_directory(cluster, 0)
        assert any(directory.glob("damaged/*")) == has_read_errors
        used_bytes, file_bytes = cluster.get_node_status(0)["used_bytes"], count_file_bytes(directory)
        assert_promise(used_bytes <= file_bytes, f"used_bytes is {used_bytes}, but the files have {file_bytes} bytes")
