"""Writes are retried through a failover while one group expects the timestamps of a clock that was ahead."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.status_codes import OK
from promises.preload import compile_library
from s3.test_clock_step import CLOCK_SOURCE

THREAD_COUNT = 16


def start_with_group_ahead(start_cluster, tmp_path, monkeypatch, group_count):
    """Returns a cluster with correct clocks, in which the group of key-0 has accepted a timestamp of the future."""
    step_path = tmp_path / "step"

    def preload_clock(environment, lead_s):
        source = CLOCK_SOURCE.replace("-= 600", f"+= {lead_s}")
        environment.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / f"clock-{lead_s}.so")))
        environment.setenv("CLOCK_STEP_FILE", str(step_path))

    with monkeypatch.context() as environment:
        preload_clock(environment, 3600)
        cluster = start_cluster(nodes=3, groups=group_count)
    with monkeypatch.context() as environment:
        preload_clock(environment, 3400)  # The nodes drop these results at once, and so raise the group's horizon.
        step_path.touch()
        for _ in range(2):
            cluster.put_object("key-0", b"data")
    time.sleep(3)
    step_path.unlink()
    return cluster


@pytest.mark.cores(2)
def test_puts_succeed_through_a_later_failover(start_cluster, tmp_path, monkeypatch):
    cluster = start_with_group_ahead(start_cluster, tmp_path, monkeypatch, group_count=3)
    stop_event = threading.Event()
    with BulkClient(cluster) as client, ThreadPoolExecutor(THREAD_COUNT) as executor:

        def send_puts(first_index):
            indexes = itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count(first_index))
            return {client.put_object(b"key-%d" % (index % 100), b"data") for index in indexes}

        futures = [executor.submit(send_puts, index) for index in range(THREAD_COUNT)]
        try:
            for node in range(3):
                time.sleep(1)
                cluster.apply_fault("pause", f"node:{node}")
                time.sleep(2)
                cluster.apply_fault("resume", f"node:{node}")
                cluster.wait_for_node(node, up=True)
        finally:
            stop_event.set()
        assert {code for future in futures for code in future.result()} == {OK}


@mark_known_issue("the first refusal by a group that is ahead moves the client's shared offset", is_certain=False)
def test_failover_directly_after_a_write_to_a_group_that_is_ahead(start_cluster, tmp_path, monkeypatch):
    cluster = start_with_group_ahead(start_cluster, tmp_path, monkeypatch, group_count=24)
    group = cluster.run_json("locate", "key-0")["group"]
    keys = [b"other-%d" % index for index in range(60)]
    keys = [key for key in keys if cluster.run_json("locate", key.decode())["group"] != group]
    with BulkClient(cluster) as client, ThreadPoolExecutor(len(keys)) as executor:
        assert set(executor.map(lambda key: client.put_object(key, b"data"), keys)) == {OK}
        assert client.put_object(b"key-0", b"data") == OK
        paused_node = cluster.run_json("locate", keys[0].decode())["primary"]
        cluster.apply_fault("pause", f"node:{paused_node}")
        codes = set(executor.map(lambda key: client.put_object(key, b"data"), keys))
        cluster.apply_fault("resume", f"node:{paused_node}")
    assert_promise(codes == {OK}, codes)
