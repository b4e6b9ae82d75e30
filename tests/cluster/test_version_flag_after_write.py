"""A write with `--version TERM.INDEX`, a likely misspelling of `--if-version`."""

import pytest

from cluster.known_issues import assert_promise


@pytest.mark.parametrize("command", [["put", "key", "-"], ["rm", "key"]])
def test_write_exits_with_zero_only_if_it_was_applied(start_cluster, command):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"old")
    version = cluster.run_json("head", "key")["version"]
    # Control: another unknown option is refused.
    assert cluster.run(*command, "--revision", version, stdin=b"new", check=False).returncode == 3
    exit_code = cluster.run(*command, "--version", version, stdin=b"new", check=False).returncode
    is_applied = cluster.run("get", "key", "-", check=False).stdout != b"old"
    assert_promise((exit_code == 0) == is_applied, f"exit code {exit_code}, applied: {is_applied}")
