"""`usage` marks its totals while the index servers are down."""

from cluster.status_codes import UNAVAILABLE


def test_usage_is_not_exact_while_all_index_servers_are_down(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, index_servers=2)
    for server in range(2):
        cluster.apply_fault("kill", f"index:{server}")
    usage = cluster.run("usage", check=False)
    assert b"NOT EXACT" in usage.stdout
    assert usage.returncode == UNAVAILABLE
