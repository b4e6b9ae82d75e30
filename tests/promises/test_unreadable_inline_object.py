"""P25: the get of an inline object whose copies all stay unreadable reports the loss."""

from cluster.known_issues import assert_promise, mark_known_issue
from cluster.status_codes import CORRUPTED
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.test_permanent_read_errors import INLINE_SIZE
from promises.test_relayed_read_error import preload_failing_read


@requires_rounds
@mark_known_issue("a permanent read error is retried until the timeout")
def test_get_of_a_permanently_unreadable_object_reports_the_loss(start_cluster, monkeypatch, tmp_path):
    trigger_path = preload_failing_read(monkeypatch, tmp_path, "segments", INLINE_SIZE)
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("other", b"other value")
    cluster.put_object("key", b"v" * INLINE_SIZE)
    for _ in range(2):  # After the second restart no log and no cache has the payload.
        cluster.wait_until_clean()
        apply_faults(cluster, "stop", 0, 1, 2)
        cluster.apply_fault("restart", "all")
    cluster.wait_until_clean()
    trigger_path.touch()
    result = cluster.run("get", "key", "-", "--timeout-s", 30, check=False)
    assert result.returncode != 0
    assert cluster.get_object("other") == b"other value"
    assert_promise(result.returncode == CORRUPTED, (result.returncode, result.stderr))
