"""P1, P2: etcd and a disk are restored, and that disk's node returns to a machine that has not rebooted."""

import shutil

import pytest

from cluster import restores
from cluster.known_issues import mark_known_issue
from cluster.test_partial_partitions import PartitionedDeployment
from cluster.test_restore_beside_stale_monitor import (
    assert_older_copies_wait_for_the_holder,
    restore_to_the_epoch_of_the_cut,
)


@pytest.mark.parametrize("other_monitors", ["replaced", "restored"])
def test_restore_in_place_voids_the_witness_proof(network, monkeypatch, other_monitors):
    restore_by_copy = restores.restore_store

    def restore_in_place(deployment, node):
        path, link = deployment.directory / f"data-{node}/witness-0", deployment.directory / "witness-link"
        link.hardlink_to(path)
        restore_by_copy(deployment, node)
        link.write_bytes(path.read_bytes())
        link.rename(path)

    monkeypatch.setattr(restores, "restore_store", restore_in_place)
    with PartitionedDeployment() as deployment:
        restore_to_the_epoch_of_the_cut(deployment, network, other_monitors)
        assert_older_copies_wait_for_the_holder(deployment)


@pytest.mark.long
@mark_known_issue("nothing on the former machine shows that a copy of its disk has run", is_certain=False)
def test_original_disk_serves_no_stale_value_after_its_copy_has_run(network, monkeypatch):
    def keep_original(deployment, node):
        original = (deployment.directory / f"data-{node}").rename(deployment.directory / f"backup-{node}")
        shutil.copytree(original, deployment.directory / f"data-{node}")

    monkeypatch.setattr(restores, "copy_store", keep_original)
    with PartitionedDeployment() as deployment:
        restore_to_the_epoch_of_the_cut(deployment, network)
        restores.start_nodes(deployment, (0, 2))
        restores.assert_no_stale_read(deployment, timeout_s=15)
