"""Splits after a burst of writes do not fill disks that hold few objects."""

import contextlib
import json
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory, mount_tmpfs
from cluster.status_codes import OK

WRITE_COUNT = 180_000  # Their results take about 7 MB on each node.
LOAD = {"duration_s": 1, "concurrency": 1024, "preload_objects": 200, "mix": {"overwrite": 1}}


def write_burst(cluster):
    workload_path, report_path = cluster.directory / "workload.json", cluster.directory / "report.json"
    workload_path.write_text(json.dumps({"load": {**LOAD, "sizes": [{"bytes": 64, "weight": 1}]}}))
    write_count, deadline = 0, time.monotonic() + 90
    while write_count < WRITE_COUNT:
        assert time.monotonic() < deadline, f"only {write_count} writes in 90 s, so the first results have expired"
        cluster.run("bench", workload_path, "--json", report_path)
        write_count += json.loads(report_path.read_text())["checked_requests"]


@pytest.mark.long
@pytest.mark.cores(3)
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_writes_continue_after_splits(unstarted_cluster, has_trigger):
    cluster, keys = unstarted_cluster, make_keys(100, 16)
    with contextlib.ExitStack() as stack:
        for node in range(3):
            stack.enter_context(mount_tmpfs(get_data_directory(cluster, node), 64))
        cluster.start(nodes=3, groups=16)
        write_burst(cluster)
        client = stack.enter_context(BulkClient(cluster, timeout_s=10))
        assert set(run_requests(lambda key: client.put_object(key, bytes(32 << 10)), keys)) == {OK}
        for _ in range(5 if has_trigger else 0):
            cluster.run("split", "--all", "--force", check=False)  # A refusal would keep the promise too.
        for delay_s in (5, 15):
            time.sleep(delay_s)
            for send_request in (lambda key: client.put_object(key, bytes(32 << 10)), client.delete_object):
                results = run_requests(send_request, keys)
                assert_promise(set(results) == {OK}, count_codes(results))
