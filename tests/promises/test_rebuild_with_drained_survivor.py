"""`rebuild-map` succeeds if the surviving stores alone cannot be the two voters of a group."""

import shutil
import signal

import pytest

from cluster.deployment import Deployment


@pytest.mark.parametrize(
    "is_drained, destroyed_nodes",
    [(True, (1, 2)), (False, (1, 2)), (True, (1, 2, 3))],
    ids=["drained_survivor", "survivors_in_one_rack", "drained_node_destroyed"],
)
def test_rebuild_map_uses_the_new_disks_of_destroyed_nodes(is_drained, destroyed_nodes):
    racks = ["r0", "r1", "r2", "r3" if is_drained else "r0"]
    with Deployment() as deployment:
        deployment.create(group_count=1, node_count=4)
        deployment.start_etcd()
        deployment.start_monitors()
        for node, rack in enumerate(racks):
            deployment.start_node(node, rack=rack)
        deployment.wait_until_clean()
        if is_drained:
            deployment.run("drain", "node:3")
        deployment.put_object("key", b"value")
        deployment.wait_until_clean()
        deployment.stop_processes("node-3")
        deployment.start_node(3, rack=racks[3])
        deployment.wait_until_clean()
        deployment.replace_etcd(restores_snapshot=False)
        deployment.stop_processes(*(f"node-{node}" for node in range(4)), signal_number=signal.SIGKILL)
        for node in destroyed_nodes:
            shutil.rmtree(deployment.directory / f"data-{node}")
        for node, rack in enumerate(racks):
            deployment.start_node(node, rack=rack)
        deployment.wait_until_store_is_behind()
        deployment.run("rebuild-map", *(f"node:{node}" for node in destroyed_nodes), "--yes", "--timeout-s", 15)
        assert deployment.get_object("key") == b"value"
        deployment.wait_until_clean()
        assert deployment.get_nodes()[3]["in"] != is_drained
