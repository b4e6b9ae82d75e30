"""A write whose key starts with `-h`, and lacks the `--` before it."""

import pytest

from cluster.known_issues import assert_promise


@pytest.mark.parametrize("command", [["put", "-hQ3xYz", "-"], ["rm", "-hQ3xYz"]])
def test_write_exits_with_zero_only_if_it_was_applied(start_cluster, command):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.run("put", "--", "-hQ3xYz", "-", stdin=b"old")
    # Control: a key that starts with another letter is refused.
    assert cluster.run(command[0], "-gQ3xYz", *command[2:], stdin=b"new", check=False).returncode == 3
    exit_code = cluster.run(*command, stdin=b"new", check=False).returncode
    is_applied = cluster.run("get", "--", "-hQ3xYz", "-", check=False).stdout != b"old"
    assert_promise((exit_code == 0) == is_applied, f"exit code {exit_code}, applied: {is_applied}")


def test_get_exits_with_zero_only_if_it_wrote_the_object(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.run("put", "--", "-hQ3xYz", "-", stdin=b"value")
    assert cluster.run("get", "-gQ3xYz", "-", check=False).returncode == 3  # Control.
    result = cluster.run("get", "-hQ3xYz", "-", check=False)
    assert_promise(result.returncode != 0 or result.stdout == b"value", result.stdout[:60])
