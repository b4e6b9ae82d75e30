"""A disk goes back within one boot, while etcd and the monitor processes, which hold its durable sequence, are lost."""

import os
import shutil
import signal

from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue


def copy_running_store(deployment, node, output_directory):
    process = deployment.processes[f"node-{node}"]
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    shutil.copytree(deployment.directory / f"data-{node}", output_directory)
    process.send_signal(signal.SIGCONT)


@mark_known_issue("the backups of the map hold no durable sequences", is_certain=False)
def test_rebuild_lists_a_group_that_a_rollback_within_one_boot_endangers():
    """Nodes 0 and 1 hold the only copies of a write. Node 0 is rolled back, and node 1 is destroyed."""
    with Deployment() as deployment:
        deployment.create(group_count=1, node_count=3)
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(3):
            deployment.start_node(node)
        deployment.wait_until_clean()
        deployment.put_object("key", b"old")
        copy_running_store(deployment, 0, deployment.directory / "copy-0")
        deployment.wait_until_clean()
        deployment.stop_processes("node-2")
        deployment.put_object("key", b"new")
        backup_paths = [deployment.directory / f"{name}.map" for name in MONITORS]
        addresses = [f"{deployment.host}:{9100 + node}".encode() for node in range(3)]
        wait_until(
            lambda: all(path.exists() and all(map(path.read_bytes().count, addresses)) for path in backup_paths),
            "each backup lists the nodes",
        )
        deployment.stop_processes(*MONITORS)
        deployment.stop_processes("node-0", "node-1", signal_number=signal.SIGKILL)

        for node in (0, 1):
            shutil.rmtree(deployment.directory / f"data-{node}")
        (deployment.directory / "copy-0").rename(deployment.directory / "data-0")
        deployment.replace_etcd(restores_snapshot=False)
        deployment.start_monitors()
        for node in (0, 2):
            deployment.start_node(node)
        deployment.wait_until_store_is_behind()
        loss = deployment.run_json("rebuild-map", "node:1", "--dry-run", "--timeout-s", 100)
        assert_promise(loss["groups"] == [0], loss)
