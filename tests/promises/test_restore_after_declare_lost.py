"""A node that was declared lost does not count as a possible holder of a lost payload."""

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import CORRUPTED
from promises.faults import apply_faults
from promises.test_lost_write import LOST_VALUE, find_segments, get_voters


def test_restore_previous_succeeds_after_declare_lost(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, groups=1)
    cluster.put_object("key", b"acknowledged")
    cluster.wait_until_clean()
    primary, holder, intact_node = get_voters(cluster)
    apply_faults(cluster, "pause", intact_node)
    cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=60000)
    assert cluster.run("put", "key", "-", "--timeout-s", 1.5, stdin=LOST_VALUE, check=False).returncode != 0
    segments = wait_until(lambda: find_segments(cluster, holder), f"node {holder} has written the put")
    apply_faults(cluster, "kill", primary, holder, intact_node)
    for path in segments:
        path.write_bytes(path.read_bytes().replace(LOST_VALUE, bytes(len(LOST_VALUE))))
    apply_faults(cluster, "wipe", primary)
    apply_faults(cluster, "restart", holder, intact_node)
    wait_until(lambda: b"payload of a damaged entry" in cluster.run("explain", 0).stdout, "the group waits")
    cluster.wait_for_node(primary, up=False)
    cluster.run("declare-lost", f"node:{primary}", "--yes")
    cluster.run("drain", f"node:{primary}")
    wait_until(lambda: len(get_voters(cluster)) == 3 and primary not in get_voters(cluster), "3 live voters")
    get_result = cluster.run("get", "key", "-", "--timeout-s", 20, check=False)
    restore_result = cluster.run("restore-previous", "key", "--timeout-s", 20, check=False)
    assert_promise(
        (get_result.returncode, restore_result.returncode) == (CORRUPTED, 0),
        (get_result.returncode, get_result.stderr, restore_result.stderr, cluster.run("explain", 0).stdout),
    )
    assert cluster.get_object("key") == b"acknowledged"
