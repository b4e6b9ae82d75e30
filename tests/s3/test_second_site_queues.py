"""The order in which examples/mirror_bucket.py attempts objects beside a backlog."""

import json

import pytest

from cluster.full_stores import wait_for_promise
from cluster.harness import wait_until
from cluster.known_issues import mark_known_issue
from s3.endpoint import MIB, get_outcome
from s3.test_second_site_after_loss import put_objects
from s3.test_second_site_under_load import client, pipeline, proxy, source

__all__ = ["client", "pipeline", "proxy", "source"]

TIMEOUT_S = 50  # Below the mirror's long timeout, so that no wait for a held request fits in it.


def wait_for_copy(s3, bucket, key):
    wait_until(lambda: get_outcome(s3.head_object, Bucket=bucket, Key=key) == "OK", f"the copy of {key}",
               timeout_s=TIMEOUT_S)


def test_retry_and_verification_pass_a_backlog_of_retries(client, pipeline, proxy, s3, bucket, tmp_path):
    blocked_keys = [f"blocked-{index}" for index in range(60)]
    key_path = f"/{bucket}/key"
    # The first attempt of "key" and its first retry time out.
    proxy.delays_request = lambda _, path: "/blocked-" in path or proxy.delayed_paths.count(key_path) < 2
    put_objects(client, blocked_keys, b"value")
    with pipeline.run_until_killed(tmp_path / "output"):
        wait_until(lambda: len(proxy.delayed_paths) >= len(blocked_keys) + 16, "the proxy holds 16 retries")
        put_objects(client, ["key"], b"value")
        wait_for_copy(s3, bucket, "key")
        s3.put_object(Bucket=bucket, Key="key", Body=b"abandoned")
        wait_until(lambda: s3.get_object(Bucket=bucket, Key="key")["Body"].read() == b"value", "the repeated put",
                   timeout_s=TIMEOUT_S)
        proxy.release_event.set()
        wait_until(lambda: s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 61, "all keys are copied")


@pytest.mark.long
@mark_known_issue("parts have the long timeout even in a first attempt")
def test_unavailable_parts_stop_no_other_large_object(client, pipeline, proxy, s3, bucket, tmp_path):
    blocked_keys = [f"blocked-{index}" for index in range(8)]
    proxy.delays_request = lambda _, path: "/blocked-" in path and "partNumber=2" in path
    put_objects(client, blocked_keys, bytes(9 * MIB))
    with pipeline.run_until_killed(tmp_path / "output"):
        wait_until(lambda: len(set(proxy.delayed_paths)) >= len(blocked_keys), "the proxy holds 8 parts")
        put_objects(client, ["key"], bytes(9 * MIB))
        wait_for_promise(lambda: get_outcome(s3.head_object, Bucket=bucket, Key="key") == "OK", "no copy", TIMEOUT_S)
        proxy.release_event.set()
        for key in blocked_keys:
            wait_for_copy(s3, bucket, key)


def test_later_line_keeps_the_position_of_a_waiting_key(client, pipeline, proxy):
    paths = []
    proxy.delays_request = lambda _, path: paths.append(path)
    put_objects(client, [f"key-{index}" for index in range(500)], b"first")
    lines = pipeline.read_changes()
    key = [change["key"] for change in map(json.loads, lines.splitlines()) if change["change"] == "put"][150]
    put_objects(client, [key], b"second")
    *_, later_line = [line for line in pipeline.read_changes().splitlines(True) if json.loads(line).get("key") == key]
    assert pipeline.handle_changes(lines + later_line).returncode == 0
    assert [path.rpartition("/")[2] for path in paths].index(key) < 350
