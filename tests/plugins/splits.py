"""`-p plugins.splits` splits groups in the background of every test's clusters.

A test that names a group by its ID, or counts epochs, fails for that reason alone.
"""

import contextlib
import random
import subprocess
import threading

import pytest

from campaign import request_split
from cluster.harness import Cluster

MAX_SPLIT_COUNT = 60
MAX_INTERVAL_S = 1.5


@pytest.fixture(autouse=True)
def split_in_background(request, monkeypatch):
    generator = random.Random(request.node.name)
    monkeypatch.setenv("KASKADE_SEPARATION_RECORDS", str(generator.choice((1, 3, 20, 50_000))))
    stop_event = threading.Event()

    def split_until_stopped():
        for _ in range(MAX_SPLIT_COUNT):
            if stop_event.wait(generator.uniform(0, MAX_INTERVAL_S)):
                return
            for cluster in list(Cluster.open_clusters):
                with contextlib.suppress(OSError, subprocess.TimeoutExpired):
                    request_split(cluster, f"shared/{generator.randrange(40)}")

    thread = threading.Thread(target=split_until_stopped)
    thread.start()
    yield
    stop_event.set()
    thread.join()
