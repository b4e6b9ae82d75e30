"""P24: full disks refuse an interrupted put while its only holder runs on an empty directory."""

import shutil

import pytest

from cluster.mounts import get_data_directory
from cluster.status_codes import NO_SPACE, OUTCOME_UNKNOWN
from promises.faults import apply_faults
from promises.test_settled_put_after_declare_lost import assert_result_outlives_declare_lost, fill_disks, interrupt_put


@pytest.mark.parametrize("is_disk_mounted", [True, False])
def test_declare_lost_omits_a_refused_put_of_a_former_store(start_cluster, tmp_path, is_disk_mounted):
    cluster = start_cluster(nodes=3, groups=1)
    unmounted_directory = cluster.directory / "unmounted"
    with interrupt_put(cluster, tmp_path) as (put, primary, followers):
        data_directory = get_data_directory(cluster, primary)
        if not is_disk_mounted:
            data_directory.rename(unmounted_directory)
        apply_faults(cluster, "restart", *followers)
        cluster.put_object("clip", b"value of a later term")
        apply_faults(cluster, "restart", primary)
        cluster.wait_until_clean()
        fill_disks(cluster, [*followers, primary])
    assert put.returncode in (NO_SPACE, OUTCOME_UNKNOWN)
    apply_faults(cluster, "kill", primary, *followers)
    apply_faults(cluster, "heal", primary, *followers)
    if not is_disk_mounted:
        shutil.rmtree(data_directory)
        unmounted_directory.rename(data_directory)
    assert_result_outlives_declare_lost(cluster, put.returncode, followers)
