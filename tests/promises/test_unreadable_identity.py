"""P1: a start does not advise erasing a store whose identity it could not read."""

from cluster.harness import run_kaskade
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, assert_no_new_members
from promises.test_relayed_read_error import preload_failing_read


def test_start_does_not_advise_erasing_an_intact_store(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"value")
    apply_faults(cluster, "kill", 0)
    cluster.wait_for_node(0, up=False)
    trigger_path = preload_failing_read(monkeypatch, tmp_path, "data")
    trigger_path.touch()
    assert run_kaskade("cluster", "fault", cluster.directory, "restart", "node:0", check=False).returncode != 0
    message = cluster.read_log("node-0").splitlines()[-1]
    trigger_path.unlink()
    apply_faults(cluster, "restart", 0)  # The control: the store is intact.
    cluster.wait_for_node(0, up=True)
    assert_no_new_members(cluster)
    assert_promise("erase" not in message, message)
