"""KASKADE_TEST_SEED sets the first seed (default 1), and KASKADE_PROMISE_ROUNDS the number of seeds (default 1)."""

import contextlib
import os
import random

import pytest

from plugins.seeds import TEST_SEED
from promises.clients import NativeClient, S3Client
from promises.recorder import NATIVE_SIZES, S3_SIZES, Recorder

SEEDS = range(TEST_SEED, TEST_SEED + int(os.environ.get("KASKADE_PROMISE_ROUNDS", 1)))


@pytest.fixture(params=SEEDS)
def generator(request):
    return random.Random(request.node.name)


@pytest.fixture
def disk_directory(monkeypatch, tmp_path):
    """Puts the test's clusters in the temporary directory. On tmpfs no read of a store waits for the disk."""
    monkeypatch.setenv("KASKADE_TEST_DIRECTORY", os.environ.get("KASKADE_TEST_DIRECTORY", str(tmp_path)))


@pytest.fixture
def record_load(start_cluster, generator, request):
    """Yields a context manager that starts a cluster under load. At its end it reads every key and checks."""

    @contextlib.contextmanager
    def record(**options):
        delays = {"sync_delay_ms": generator.choice((0, 2, 8)), "network_delay_ms": generator.choice((0, 1))}
        cluster = start_cluster(**{"groups": 12, **delays, **options})
        with contextlib.ExitStack() as stack:
            if options.get("s3"):
                clients = [S3Client(cluster.read_s3_environment())] * 6
                clients[0].s3.create_bucket(Bucket=S3Client.BUCKET)
            else:  # The short timeouts produce UNAVAILABLE and OUTCOME_UNKNOWN, and keep requests coming in an outage.
                clients = [NativeClient(cluster.config_path, timeout_ms) for timeout_ms in (60_000, 700, 150)] * 3
            for client in set(clients):
                stack.callback(client.close)
            recorder = Recorder(request.node.name, clients[0], S3_SIZES if options.get("s3") else NATIVE_SIZES)
            try:
                with recorder.run_load(clients):
                    recorder.wait_for_writes()
                    yield cluster, recorder
                    recorder.wait_for_writes()
                recorder.read_all_keys()
                cluster.wait_until_clean()
                assert all(map(cluster.is_running, cluster.list_process_names())), "a process has crashed"
            finally:
                recorder.assert_no_violations()

    return record
