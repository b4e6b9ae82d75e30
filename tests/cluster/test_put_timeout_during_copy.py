"""The timeout of a large put limits only the time without progress, also while new voters copy its complete blob."""

from cluster.test_put_ending_after_drain import run_put_beyond_drain


def test_put_outlasts_its_timeout_while_new_voters_copy_it(start_cluster):
    with run_put_beyond_drain(start_cluster(nodes=6, groups=1), size_mib=32, timeout_s=15, mbit_per_s=30):
        pass
