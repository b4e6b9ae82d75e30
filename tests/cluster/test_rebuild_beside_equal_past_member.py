"""P1, P57: a past member has all of the log of a restored disk, and an intact voter has a later write."""

import signal
import time

import pytest

from cluster.deployment import NODES, Deployment
from cluster.harness import wait_until
from cluster.known_issues import mark_known_issue
from cluster.test_map_history import start_nodes
from cluster.test_map_rebuild import lose_etcd
from cluster.test_rebuild_after_rollback import start_one_group
from cluster.test_rebuild_beside_outdated_pair import assert_rebuild_keeps_the_write
from cluster.test_rebuild_from_node_backups import copy_paused_store, restore_store
from promises.markers import requires_rounds

pytestmark = requires_rounds


def replace_running_voter(deployment, node, new_node):
    deployment.start_node(new_node)
    wait_until(lambda: new_node in deployment.get_nodes(), "the new node registers")
    deployment.run("replace", f"node:{node}", f"node:{new_node}")
    wait_until(lambda: node not in deployment.run_json("locate", "key")["voters"], f"node {node} is no voter")
    time.sleep(2)  # The nodes sync their logs.


def start_new_term(deployment):
    primary = deployment.run_json("locate", "key")["primary"]
    deployment.stop_processes(NODES[primary])
    deployment.start_node(primary)
    deployment.get_object("key")


@pytest.mark.parametrize(
    "restored_log",
    [None, "equal", pytest.param("shorter", marks=mark_known_issue("no log replaces a witness", is_certain=False))],
)
def test_rebuild_keeps_the_write_beside_a_past_member_that_has_seen_a_lost_epoch(restored_log):
    with Deployment() as deployment:
        start_one_group(deployment)
        restored_node = deployment.run_json("locate", "key")["primary"]
        past_member, stopped_node = sorted(set(range(3)) - {restored_node})
        deployment.stop_processes(NODES[stopped_node])
        deployment.put_object("key", b"old")
        if restored_log == "shorter":
            time.sleep(2)  # The node syncs its log.
            copy_paused_store(deployment, restored_node)
        replace_running_voter(deployment, past_member, past_member + 3)
        if restored_log == "equal":
            copy_paused_store(deployment, restored_node)
        start_new_term(deployment)
        deployment.run_etcdctl("snapshot save etcd.snapshot")
        deployment.run("throttle", "1GB")  # Commits an epoch that the snapshot lacks.
        time.sleep(2.5)  # The epoch marks lag by 1 s.
        deployment.stop_processes(NODES[past_member], signal_number=signal.SIGKILL)
        start_new_term(deployment)
        deployment.put_object("key", b"new")
        lose_etcd(deployment, backups={})
        if restored_log:
            restore_store(deployment, restored_node)
        start_nodes(deployment, (0, 1, 2, past_member + 3))
        assert_rebuild_keeps_the_write(deployment)
