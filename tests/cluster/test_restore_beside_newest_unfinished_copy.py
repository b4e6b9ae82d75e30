"""P1, P56: two voters are restored. The third keeps its disk, with the newest log and an unfinished catch-up."""

from cluster.deployment import Deployment
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.test_rebuild_from_node_backups import KEYS, copy_paused_store, put_objects, start_cluster
from cluster.test_restore_beside_unfinished_catch_up import restore_during_catch_up


@mark_known_issue("a primary that copies the newest log counts as diverged", is_certain=False)
def test_group_serves_the_log_of_the_intact_voter():
    with Deployment() as deployment:
        start_cluster(deployment, group_count=1)
        for node in (0, 2):
            copy_paused_store(deployment, node)
        put_objects(deployment, b"second")
        deployment.wait_until_clean()
        deployment.stop_processes("node-1")
        restore_during_catch_up(deployment)
        result = deployment.run("get", KEYS[0], "-", "--timeout-s", 15, check=False)
        assert_promise(result.stdout == b"second", (result.stdout, result.stderr))
