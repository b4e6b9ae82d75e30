"""P28, rule Q: a start on an empty directory is no proof that the node's disk holds no last copies."""

import shutil

import pytest

from cluster.status_codes import CONDITION_FAILED
from cluster.test_quarantine import HOLDER, wait_for_reported_count
from cluster.test_quarantine_evidence import FORKED_KEYS, start_cluster_with_former_holder
from promises.faults import apply_faults, apply_monitor_faults


def stop_holder(cluster):
    apply_faults(cluster, "stop", HOLDER)
    cluster.wait_for_node(HOLDER, up=False)


def start_holder(cluster):
    """Returns once the new process has reported to the monitors."""
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_for_node(HOLDER, up=True)
    cluster.wait_until_clean()


@pytest.mark.parametrize("remedy", ["mount", "replacement", "declare-lost"])
def test_safe_to_destroy_refuses_a_node_whose_disk_is_unmounted(start_cluster, remedy):
    cluster = start_cluster_with_former_holder(start_cluster)
    data_directory, unmounted_directory = cluster.directory / f"node-{HOLDER}/data", cluster.directory / "unmounted"
    apply_faults(cluster, "restart", HOLDER)
    wait_for_reported_count(cluster, len(FORKED_KEYS))
    stop_holder(cluster)
    data_directory.rename(unmounted_directory)
    start_holder(cluster)
    apply_monitor_faults(cluster, "kill")
    apply_monitor_faults(cluster, "restart")
    cluster.wait_until_clean()

    result = cluster.run("safe-to-destroy", f"node:{HOLDER}", check=False)
    assert result.returncode == CONDITION_FAILED and b"started without a disk" in result.stderr, result
    assert cluster.run_json("status")["quarantined_count"] == len(FORKED_KEYS)
    assert f"start the nodes {HOLDER} on their previous disks" in cluster.run("status").stdout.decode()
    stop_holder(cluster)
    assert cluster.run("remove", f"node:{HOLDER}", check=False).returncode == CONDITION_FAILED

    if remedy == "declare-lost":
        cluster.run("declare-lost", f"node:{HOLDER}", "--yes")
    elif remedy == "replacement":
        apply_faults(cluster, "wipe", HOLDER)
        start_holder(cluster)
    else:
        shutil.rmtree(data_directory)
        unmounted_directory.rename(data_directory)
        start_holder(cluster)
        assert cluster.run_json("status")["quarantined_count"] == len(FORKED_KEYS)
        assert cluster.run("safe-to-destroy", f"node:{HOLDER}", check=False).returncode == CONDITION_FAILED
        cluster.run("quarantine", "discard", "--all", "--yes")
    wait_for_reported_count(cluster, 0)
    cluster.run("safe-to-destroy", f"node:{HOLDER}")
