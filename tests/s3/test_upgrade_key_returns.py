"""`kaskade rm .s3/upgrade` ends the upgrade, also if the old sweeper was in a pass when the new gateway started."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import has_exited
from cluster.releases import BINARIES, requires_release
from s3.endpoint import Endpoint, run_gateway

pytestmark = requires_release

BUCKET_COUNT = 30
OBJECT_COUNT = 65  # More than a page of SweepObjects, so each bucket costs the sweeper one Save.
SWEEP_INTERVAL_S = 5


def test_buckets_get_copies_after_the_upgrade(select_release, start_cluster, monkeypatch):
    cluster = start_cluster(nodes=3, s3=True, sync_delay_ms=20)
    old = Endpoint.from_cluster(cluster)
    names = [f"clips-{index}" for index in range(BUCKET_COUNT)]
    objects = [f"/{name}/{index}" for name in names for index in range(OBJECT_COUNT)]
    with ThreadPoolExecutor(16) as pool:
        for targets in ([f"/{name}" for name in names], objects):
            assert set(pool.map(lambda target: old.send_signed("PUT", target, {})[0], targets)) == {200}
    os.kill(cluster.get_pid(next(name for name in cluster.list_process_names() if "gateway" in name)), signal.SIGTERM)

    def has_key(key):
        return cluster.run("head", key, check=False).returncode == 0

    def get_sweep_record():
        return cluster.run("head", ".s3/sweep", check=False).stdout

    record = get_sweep_record()
    monkeypatch.setattr("s3.endpoint.BINARY", BINARIES["old"])
    with run_gateway(cluster, "--sweep-interval-s=3") as (_, old_pid):
        wait_until(lambda: get_sweep_record() != record, "the start of the old gateway's pass")
        select_release("new")
        monkeypatch.setattr("s3.endpoint.BINARY", BINARIES["new"])
        with run_gateway(cluster, f"--sweep-interval-s={SWEEP_INTERVAL_S}"):
            wait_until(lambda: has_key(".s3/upgrade"), "the upgrade key")
            time.sleep(1)
            os.kill(old_pid, signal.SIGTERM)
            wait_until(lambda: has_exited(old_pid), "the end of the old gateway")
            cluster.run("rm", ".s3/upgrade")

            def has_all_copies():
                return len(cluster.run("ls", ".s3/c/").stdout.split()) == 8 * BUCKET_COUNT

            wait_until(lambda: has_key(".s3/upgrade") or has_all_copies(), "the next pass")
            assert_promise(not has_key(".s3/upgrade"), ".s3/upgrade was written again")
