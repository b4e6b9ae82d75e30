"""Sectors that stay unreadable affect only their own object."""

import pytest

from cluster.known_issues import assert_promise, mark_known_issue
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.test_lost_write import PREVIOUS_VALUE, get_voters, lose_write
from promises.test_relayed_read_error import preload_failing_read

INLINE_SIZE = 100_000


@requires_rounds
@pytest.mark.parametrize(
    "has_read_errors", [False, pytest.param(True, marks=mark_known_issue("the group waits for an unreadable value"))]
)
def test_other_keys_are_readable_beside_an_unreadable_previous_value(
    start_cluster, monkeypatch, tmp_path, has_read_errors
):
    trigger_path = preload_failing_read(monkeypatch, tmp_path, "segments", INLINE_SIZE)
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("other", b"other value")
    cluster.put_object("key", PREVIOUS_VALUE[:INLINE_SIZE])
    for _ in range(2):  # After the second restart no log has the payload.
        cluster.wait_until_clean()
        apply_faults(cluster, "stop", 0, 1, 2)
        cluster.apply_fault("restart", "all")
    cluster.wait_until_clean()
    primary, holder, intact_node = get_voters(cluster)
    apply_faults(cluster, "pause", intact_node)
    cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=60000)
    if has_read_errors:
        trigger_path.touch()
    lose_write(cluster, damaged_node=holder, wiped_node=primary)
    result = cluster.run("get", "other", "-", "--timeout-s", 30, check=False)
    assert_promise(result.stdout == b"other value", cluster.run("explain", 0).stdout)
