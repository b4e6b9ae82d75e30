"""Writes are retried through a failover while one group expects the timestamps of a clock that was ahead."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.bulk_client import BulkClient
from cluster.status_codes import OK
from promises.preload import compile_library
from s3.test_clock_step import CLOCK_SOURCE

THREAD_COUNT = 16


def test_puts_succeed_through_a_later_failover(start_cluster, tmp_path, monkeypatch):
    step_path = tmp_path / "step"

    def preload_clock(environment, lead_s):
        source = CLOCK_SOURCE.replace("-= 600", f"+= {lead_s}")
        environment.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / f"clock-{lead_s}.so")))
        environment.setenv("CLOCK_STEP_FILE", str(step_path))

    with monkeypatch.context() as environment:
        preload_clock(environment, 3600)
        cluster = start_cluster(nodes=3, groups=3)
    with monkeypatch.context() as environment:
        preload_clock(environment, 3400)  # The nodes drop these results at once, and so raise the group's horizon.
        step_path.touch()
        for _ in range(2):
            cluster.put_object("key-0", b"data")
    time.sleep(3)
    step_path.unlink()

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
