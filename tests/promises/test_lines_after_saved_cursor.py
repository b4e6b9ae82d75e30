"""A consumer that crashes between a line and the cursor after it still learns that the line's object is gone."""

import json

import pytest

from cluster.known_issues import assert_promise
from promises.test_index_after_loss import restore_site, save_site
from s3.test_clock_step_after_purge import purge_tombstones

pytestmark = pytest.mark.long


def consume_changes(cluster, crashes_after_put=False):
    """Stores each cursor line, as the mirror does. Returns the kinds of the other lines."""
    cursor_path, kinds = cluster.directory / "cursor", []
    output = cluster.run("changes", "key", "--json", "--print-cursor", "--cursor", cursor_path).stdout
    for change in map(json.loads, output.splitlines()):
        if change["change"] == "cursor":
            cursor_path.write_text(change["cursor"])
            continue
        kinds.append(change["change"])
        if crashes_after_put and change["change"] == "put":
            break
    return kinds


@pytest.mark.parametrize("has_trigger", [True, False])
def test_restore_that_loses_a_shown_put_is_reported(start_cluster, has_trigger):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("other", b"value")
    assert consume_changes(cluster) == []
    save_site(cluster)
    cluster.put_object("key", b"value")
    assert consume_changes(cluster, crashes_after_put=has_trigger) == ["put"]
    restore_site(cluster)
    cluster.wait_until_clean()
    assert cluster.run("ls").stdout.split() == [b"other"]
    assert_promise("loss" in consume_changes(cluster), "the consumer keeps a lost object, and knows of no loss")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_delete_after_an_interrupted_first_run_is_reported(start_cluster, has_trigger):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"value")
    assert consume_changes(cluster, crashes_after_put=has_trigger) == ["put"]
    cluster.run("rm", "key")
    purge_tombstones(cluster)
    kinds = consume_changes(cluster)
    assert_promise({"delete", "rescan"} & set(kinds), f"the consumer keeps a deleted object after the lines {kinds}")


def test_delete_after_a_crash_within_the_first_batch_is_reported(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    for key in ("key-1", "key-2"):
        cluster.put_object(key, b"value")
    lines = cluster.run("changes", "key", "--print-cursor").stdout.splitlines()
    cursors = [line.split()[1] for line in lines[: lines.index(b"put key-2")] if line.startswith(b"cursor ")]
    assert_promise(cursors, "no cursor precedes the second put")
    (cluster.directory / "cursor").write_bytes(cursors[-1])
    assert consume_changes(cluster, crashes_after_put=True) == ["put"]
    cluster.run("rm", "key-1")
    purge_tombstones(cluster)
    kinds = consume_changes(cluster)
    assert_promise({"delete", "rescan"} & set(kinds), f"the consumer keeps a deleted object after the lines {kinds}")
