"""P1: read errors in a run file and in an old segment do not cost payloads once they have ended."""

import time

import pytest

from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.test_unreadable_index_at_start import (
    list_run_files,
    preload_bad_sectors,
    restart_stopped_processes,
    write_index,
)


def assert_payloads_outlive_read_errors(start_cluster, monkeypatch, tmp_path, fails_index, fails_segment):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=2**30)
    write_index(cluster)
    cluster.wait_until_clean()
    keys = cluster.run("ls").stdout.decode().split()
    apply_faults(cluster, "kill", 0, 1, 2)
    ranges_path = preload_bad_sectors(monkeypatch, tmp_path, cluster, {})
    with ranges_path.open("w") as file:
        for node in range(3):
            if fails_index:  # The fourth run file has only entries of the key space kByKey.
                path = list_run_files(cluster, node)[3]
                print(path.resolve(), 60_000, 300_000, file=file)
            if fails_segment:
                print(min(get_data_directory(cluster, node).glob("segments/0*")).resolve(), 0, 2**30, file=file)
    restart_stopped_processes(cluster, "all")
    for _ in range(8):  # Each node that reads the range of its index restarts itself.
        cluster.run("ls", "--timeout-s", 2, check=False)
        time.sleep(1)
    ranges_path.unlink()
    for action in ("stop", "restart"):
        cluster.apply_fault(action, "all")
    cluster.run("wait-clean", "--timeout-s", 30, check=False)
    for key in keys:
        result = cluster.run("get", key, "-", "--timeout-s", 20, check=False)
        assert_promise(result.stdout == b"value", (result.returncode, result.stderr[-200:]))


@requires_rounds
@pytest.mark.parametrize("fails_index", [False, True])
def test_payloads_outlive_read_errors_in_one_file(start_cluster, monkeypatch, tmp_path, fails_index):
    assert_payloads_outlive_read_errors(start_cluster, monkeypatch, tmp_path, fails_index, not fails_index)


@requires_rounds
def test_payloads_outlive_read_errors_in_the_index_and_a_segment(start_cluster, monkeypatch, tmp_path):
    assert_payloads_outlive_read_errors(start_cluster, monkeypatch, tmp_path, True, True)
