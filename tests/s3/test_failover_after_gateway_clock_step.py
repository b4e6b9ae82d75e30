"""A gateway that has learned of a step of its own clock retries writes through a later failover."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from promises.preload import compile_library
from s3.endpoint import run_gateway
from s3.test_clock_step import CLOCK_SOURCE

KEY_COUNT = 100


def test_puts_succeed_through_a_failover_after_a_clock_step(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(nodes=3, groups=64, s3=True)
    step_path = tmp_path / "step"
    library = compile_library(CLOCK_SOURCE.replace("-= 600", "+= 120"), tmp_path / "clock.so")
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("CLOCK_STEP_FILE", str(step_path))
    with run_gateway(cluster) as (endpoint, _), ThreadPoolExecutor(KEY_COUNT) as pool:
        monkeypatch.delenv("LD_PRELOAD")

        def put_objects(count):
            replies = pool.map(lambda index: endpoint.send_signed("PUT", f"/clips/{index}", {}, b"data"), range(count))
            return collections.Counter(body[-170:] if status != 200 else status for status, body in replies)

        endpoint.create_client().create_bucket(Bucket="clips")
        assert set(put_objects(KEY_COUNT)) == {200}
        step_path.touch()
        for _ in range(3):  # The gateway learns the offset of its clock.
            time.sleep(1)
            assert set(put_objects(5)) == {200}
        cluster.apply_fault("pause", "node:0")
        outcomes = put_objects(KEY_COUNT)
        cluster.apply_fault("resume", "node:0")
    assert_promise(set(outcomes) == {200}, f"{KEY_COUNT - outcomes[200]} puts failed: {list(outcomes)[:3]}")
