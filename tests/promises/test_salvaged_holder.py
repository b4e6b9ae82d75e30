"""P2, P8: after a power cut, one holder of a put is rolled back, and the other salvages its store."""

import contextlib

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from promises.clients import NativeClient, create_payload
from promises.faults import apply_faults, apply_monitor_faults
from promises.history import Outcome
from promises.stores import list_segments
from promises.test_salvaged_journal_gap import BATCH_MAGIC, zero_range

NEW_VALUE = "new:100"


@pytest.mark.long
@parametrize_trigger(mark_known_issue("a salvaged store ends the wait for its voter", is_certain=False))
def test_put_outlives_a_rollback_beside_a_salvage(start_cluster, has_trigger):
    cluster = start_cluster(groups=1, index_servers=0)
    for key in ("unrelated-key", "key", "later", "later", "later"):
        cluster.put_object(key, b"old")
    cluster.wait_until_clean()
    row = cluster.run_json("locate", "key")
    holder, stale_node = [node for node in row["voters"] if node != row["primary"]]
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        apply_monitor_faults(cluster, "kill")  # They must not see a sequence that the snapshot lacks.
        apply_faults(cluster, "isolate", stale_node)
        apply_faults(cluster, "snapshot", row["primary"])
        assert client.put("key", NEW_VALUE, None).outcome is Outcome.OK
    cluster.apply_fault("power-loss", "all")
    apply_faults(cluster, "kill", *row["voters"])
    if has_trigger:
        apply_faults(cluster, "rollback", row["primary"])
    (path,) = list_segments(cluster, holder)
    content = path.read_bytes()
    offset = content.rindex(BATCH_MAGIC, 0, content.index(b"unrelated-key"))
    zero_range(path, offset, offset + 64)
    cluster.apply_fault("restart", "all")
    wait_until(lambda: cluster.run_json("status")["up_node_count"] == 6, "all nodes are up")

    result = cluster.run("get", "key", "-", "--timeout-s", 10, check=False)
    assert_promise(result.stdout != b"old", result)
    assert has_trigger or result.stdout == create_payload(NEW_VALUE)
