"""etcd is lost while an operator adds nodes, which then wait for their first registration."""

import shutil
import signal

from cluster.harness import wait_until
from cluster.known_issues import assert_promise

NEW_NODES = (6, 7)


def test_rebuild_needs_no_restart_beside_two_new_nodes(deployment):
    deployment.put_object("key", b"value")
    deployment.stop_processes("etcd", signal_number=signal.SIGKILL)
    shutil.rmtree(deployment.directory / "etcd/data")
    for node in NEW_NODES:
        deployment.start_node(node, rack="r3")
    wait_until(lambda: all("registering" in deployment.read_log(f"node-{node}") for node in NEW_NODES), "start")
    deployment.start_etcd()
    deployment.wait_until_store_is_behind()

    # The dry run gives the new nodes time to repeat their requests.
    deployment.run("rebuild-map", "--dry-run", "--timeout-s=5", check=False)
    result = deployment.run("rebuild-map", "--timeout-s=15", check=False)
    assert deployment.get_object("key") == b"value"
    assert_promise(b"restart all nodes" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
