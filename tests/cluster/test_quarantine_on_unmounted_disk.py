"""P28, rule Q: a start on an empty directory is no proof that the node's disk holds no last copies."""

import pytest

from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from cluster.status_codes import CONDITION_FAILED, OK
from cluster.test_quarantine import HOLDER, wait_for_reported_count
from cluster.test_quarantine_evidence import FORKED_KEYS, start_cluster_with_former_holder
from promises.faults import apply_faults


@pytest.mark.long
@parametrize_trigger(mark_known_issue("the count of the new store replaces that of the former", is_certain=False))
def test_safe_to_destroy_refuses_a_node_whose_disk_is_unmounted(start_cluster, has_trigger):
    cluster = start_cluster_with_former_holder(start_cluster)
    apply_faults(cluster, "restart", HOLDER)
    wait_for_reported_count(cluster, len(FORKED_KEYS))
    assert cluster.run("safe-to-destroy", f"node:{HOLDER}", check=False).returncode == CONDITION_FAILED
    apply_faults(cluster, "stop", HOLDER)
    cluster.wait_for_node(HOLDER, up=False)
    if has_trigger:
        (cluster.directory / f"node-{HOLDER}/data").rename(cluster.directory / "unmounted")
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_for_node(HOLDER, up=True)
    cluster.wait_until_clean()
    result = cluster.run("safe-to-destroy", f"node:{HOLDER}", check=False)
    assert_promise(result.returncode != OK, result)
