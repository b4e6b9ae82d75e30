"""P28: `declare-lost` of one node does not give up the unmounted disk of another."""

import shutil

from cluster.harness import wait_until
from cluster.mounts import get_data_directory
from cluster.status_codes import CONDITION_FAILED
from cluster.test_quarantine import wait_for_versions
from promises.faults import apply_faults


def test_safe_to_destroy_refuses_the_absent_holder(start_cluster):
    cluster = start_cluster(nodes=9, racks=3, groups=8)
    survivor, destroyed, holder = cluster.run_json("locate", "key")["voters"]
    apply_faults(cluster, "stop", survivor)
    cluster.put_object("key", b"acknowledged")
    apply_faults(cluster, "kill", destroyed, holder)
    data_directory, disk_directory = get_data_directory(cluster, holder), cluster.directory / "unmounted"
    data_directory.rename(disk_directory)
    apply_faults(cluster, "restart", survivor, holder)
    for node in (survivor, destroyed, holder):
        cluster.wait_for_node(node, up=node != destroyed)
    command = ("declare-lost", f"node:{destroyed}", "--yes")
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0, "declare-lost succeeds")
    cluster.run("drain", f"node:{destroyed}", f"node:{holder}")
    cluster.wait_until_clean()
    result = cluster.run("safe-to-destroy", f"node:{holder}", check=False)
    assert result.returncode == CONDITION_FAILED and b"started without a disk" in result.stderr, result

    apply_faults(cluster, "stop", holder)
    shutil.rmtree(data_directory)
    disk_directory.rename(data_directory)
    apply_faults(cluster, "restart", holder)
    wait_for_versions(cluster, ["key"])
