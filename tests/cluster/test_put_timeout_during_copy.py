"""The timeout of a large put limits only the time without progress, also while new voters copy its complete blob."""

from subprocess import PIPE

from cluster.harness import TIMEOUT_S, wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.processes import kill_child
from cluster.test_put_ending_after_drain import DATA, MIB
from promises.markers import requires_rounds
from s3.test_slow_transfers import list_staged_files


@requires_rounds
@mark_known_issue("the client sees no progress while nodes copy a complete blob", is_certain=False)
def test_put_outlasts_its_timeout_while_new_voters_copy_it(start_cluster):
    cluster = start_cluster(nodes=6, groups=1)
    targets = [f"node:{node}" for node in cluster.run_json("locate", "key")["voters"]]
    put = cluster.start_command("put", "key", "-", "--timeout-s", 15, stdin=PIPE, stderr=PIPE)
    try:
        put.stdin.write(DATA)
        wait_until(lambda: sum(path.stat().st_size > 28 * MIB for path in list_staged_files(cluster)) >= 2, "staging")
        cluster.apply_fault("limit-link", "all", mbit_per_s=30)
        cluster.run("drain", *targets)
        cluster.wait_until_clean()
        error_output = put.communicate(timeout=TIMEOUT_S)[1]
        assert_promise(put.returncode == 0, error_output)
    finally:
        kill_child(put)
