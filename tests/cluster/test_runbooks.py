"""Each step of docs/runbooks.md prints what that page shows. Each test unpacks all blocks of its runbook."""

from cluster.runbooks import find_missing_lines, list_blocks, run_block
from cluster.test_quarantine import VALUES, start_forked_cluster
from promises.faults import apply_faults, apply_monitor_faults, give_up_wiped_disks
from promises.test_lost_write import get_voters, lose_write

BLOCKS = list_blocks()


def test_only_numbers_other_than_0_and_ellipses_match_other_text():
    lines = ["12 of 20 ...", "0 unavailable", "3 clean", "up"]
    assert find_missing_lines(lines, "5 of 6 up\n4 unavailable\n7 degraded\n") == lines[1:]


def test_node_is_down(cluster):
    symptom, remedy = BLOCKS["A node or a rack is down"]
    cluster.apply_fault("kill", "node:4")
    run_block(cluster, symptom)
    run_block(cluster, remedy)


def test_disks_are_full(start_cluster):
    symptom, remedy = BLOCKS["Disks are full"]
    cluster = start_cluster(nodes=3, groups=8)
    apply_faults(cluster, "fill-disk", 0, 1, 2)
    run_block(cluster, symptom)
    apply_faults(cluster, "heal", 0, 1, 2)
    run_block(cluster, remedy)


def test_groups_wait_after_a_power_cut(cluster):
    symptom, remedy = BLOCKS["Groups wait after a power cut"]
    cluster.put_object("key", b"value")
    cluster.apply_fault("kill", "node:4")
    apply_faults(cluster, "power-loss", 0, 1, 2, 3, 5)
    apply_faults(cluster, "restart", 0, 1, 2, 3, 5)
    run_block(cluster, symptom)
    run_block(cluster, remedy)
    assert cluster.get_object("key") == b"value"


def test_nodes_are_destroyed(start_cluster):
    symptom, remedy = BLOCKS["Nodes are destroyed"]
    cluster = start_cluster(groups=64)
    apply_faults(cluster, "kill", 2, 4)
    run_block(cluster, symptom)
    run_block(cluster, remedy)


def test_etcd_does_not_accept_writes(deployment):
    outage, no_space, recovery = BLOCKS["etcd does not accept writes"]
    deployment.stop_processes("etcd")
    run_block(deployment, outage)
    deployment.start_etcd("--quota-backend-bytes=1")
    run_block(deployment, no_space)
    deployment.stop_processes("etcd")
    deployment.start_etcd()
    deployment.run_etcdctl("alarm disarm")
    run_block(deployment, recovery)


def test_etcd_is_lost(deployment):
    (recovery,) = BLOCKS["etcd is lost, or restored from a snapshot"]
    deployment.replace_etcd(restores_snapshot=False)
    run_block(deployment, recovery)
    assert any("the map store has been repaired" in deployment.read_log(f"monitor-{index}") for index in range(3))


def test_witnesses_form_no_quorum(start_cluster):
    symptom, remedy = BLOCKS["The witnesses form no quorum"]
    cluster = start_cluster(nodes=3, groups=8)
    apply_monitor_faults(cluster, "kill")
    apply_faults(cluster, "stop", 0, 1, 2)
    apply_faults(cluster, "power-loss", 0, 1, 2)
    apply_monitor_faults(cluster, "restart")
    apply_faults(cluster, "restart", 0, 1)
    run_block(cluster, symptom)
    run_block(cluster, remedy)


def test_writes_are_quarantined(start_cluster):
    symptom, remedy = BLOCKS["Writes are quarantined"]
    cluster = start_forked_cluster(start_cluster)
    run_block(cluster, symptom)
    run_block(cluster, remedy)
    assert cluster.get_object("large") == VALUES["large"]


def test_object_is_unreadable(start_cluster):
    symptom, remedy = BLOCKS["An object is unreadable"]
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"abc")
    cluster.wait_until_clean()
    primary, holder, intact_node = get_voters(cluster)
    apply_faults(cluster, "pause", intact_node)
    cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=60000)
    lose_write(cluster, damaged_node=holder, wiped_node=primary)
    give_up_wiped_disks(cluster)
    assert cluster.run("ls").stdout == b"key\n"  # The group serves again.
    run_block(cluster, symptom)
    run_block(cluster, remedy)
    assert cluster.get_object("key") == b"abc"
