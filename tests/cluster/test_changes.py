"""`kaskade changes` with native keys."""

import json
import subprocess

from cluster.harness import TIMEOUT_S
from cluster.processes import kill_child


def read_changes(cluster, *arguments):
    lines = cluster.run("changes", "--json", *arguments).stdout.splitlines()
    return sorted((change["change"], change["key"]) for change in map(json.loads, lines))


def test_cursor_continues_through_a_failover(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=6)
    cursor = ("--cursor", tmp_path / "cursor")
    keys = [f"clips/{index}" for index in range(10)]
    for key in [*keys, "other"]:
        cluster.put_object(key, b"1")
    assert read_changes(cluster, "clips/", *cursor) == [("put", key) for key in keys]
    assert read_changes(cluster, "clips/", *cursor) == []
    cluster.put_object(keys[0], b"2")
    cluster.run("rm", keys[1])
    cluster.apply_fault("kill", "node:0")
    assert read_changes(cluster, "clips/", *cursor) == [("delete", keys[1]), ("put", keys[0])]

    cluster.apply_fault("kill", "node:1")
    result = cluster.run("changes", "clips/", *cursor, "--timeout-s", 1, check=False)
    assert result.returncode != 0 and b"the changes of 6 groups cannot be read" in result.stderr


def test_follow_prints_later_changes_with_escaped_keys(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=6)
    cluster.put_object("old", b"1")
    assert read_changes(cluster, "--from-now", "--cursor", tmp_path / "cursor") == []
    process = cluster.start_command("changes", "--follow", "--cursor", tmp_path / "cursor", stdout=subprocess.PIPE)
    try:
        cluster.put_object("new\nline", b"1")
        assert process.stdout.readline() == b"put new\\x0aline\n"
        cluster.run("rm", "old")
        assert process.stdout.readline() == b"delete old\n"
    finally:
        kill_child(process)


def test_cursor_of_another_prefix_or_cluster_is_refused_and_kept(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=6)
    path = tmp_path / "cursor"
    cluster.run("changes", "a", "--cursor", path)
    saved = path.read_text()
    for target, prefix, text, cause in [
        (cluster, "b", saved, b"is for 'a', and not for 'b'"),
        (start_cluster(nodes=3, groups=6), "a", saved, b"keys of cluster"),
        (cluster, "a", "", b"holds no cursor"),
        (cluster, "a", saved[:40] + ("B" if saved[40] == "A" else "A") + saved[41:], b"damaged"),
    ]:
        path.write_text(text)
        result = target.run("changes", prefix, "--cursor", path, check=False)
        assert result.returncode != 0 and cause in result.stderr
        assert path.read_text() == text


def test_cursor_is_not_saved_if_the_output_fails(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, groups=6)
    cluster.put_object("key", b"1")
    with open("/dev/full", "wb") as output:
        assert cluster.start_command("changes", "--cursor", tmp_path / "cursor", stdout=output).wait(TIMEOUT_S) != 0
    assert not (tmp_path / "cursor").exists()
