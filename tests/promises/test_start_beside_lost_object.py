"""P11, P18: a node with an unreadable segment is refilled, although another group has lost an object."""

import os

from cluster.full_stores import wait_for_promise
from cluster.known_issues import mark_known_issue
from cluster.mounts import get_data_directory
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.test_read_errors_during_replay import FIRST_SEGMENT
from promises.test_relayed_read_error import preload_failing_read
from promises.test_unreadable_index_at_start import restart_stopped_processes


def destroy_payload(cluster, node, data):
    for path in filter(lambda path: path.is_file(), get_data_directory(cluster, node).rglob("*")):
        if (offset := path.read_bytes().find(data[:64])) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(len(data) // 2))


def assert_unrelated_node_starts(start_cluster, monkeypatch, tmp_path, loses_object):
    cluster = start_cluster(nodes=6, groups=8)
    data = os.urandom(3_000_000)
    cluster.put_object("key", data)
    cluster.wait_until_clean()
    voters = cluster.run_json("locate", "key")["voters"]
    if loses_object:
        for voter in voters:
            destroy_payload(cluster, voter, data)
        assert cluster.run("get", "key", "-", check=False).returncode == 8
    node = min(set(range(6)) - set(voters))
    apply_faults(cluster, "kill", node)
    cluster.wait_for_node(node, up=False)
    preload_failing_read(monkeypatch, tmp_path, "segments", file_name=FIRST_SEGMENT).touch()

    def is_up_after_restart():
        restart_stopped_processes(cluster, f"node:{node}")
        return cluster.get_node_status(node)["up"]

    wait_for_promise(is_up_after_restart, f"node {node} does not start")


@requires_rounds
def test_node_with_an_unreadable_segment_starts_beside_intact_groups(start_cluster, monkeypatch, tmp_path):
    assert_unrelated_node_starts(start_cluster, monkeypatch, tmp_path, loses_object=False)


@requires_rounds
@mark_known_issue("the check needs complete copies of every group of the cluster", is_certain=False)
def test_node_with_an_unreadable_segment_starts_beside_a_lost_object(start_cluster, monkeypatch, tmp_path):
    assert_unrelated_node_starts(start_cluster, monkeypatch, tmp_path, loses_object=True)
