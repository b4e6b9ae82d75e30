"""P12, P23: a failover interrupts the commit of a put, all members return, and another program fills their disks."""

import os
import signal

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, get_data_directory, keep_file_systems_full
from cluster.processes import pause_process
from cluster.status_codes import NO_SPACE, OK
from promises.faults import apply_faults, send_signal
from promises.markers import requires_rounds
from promises.stores import read_segments
from promises.test_lost_write import get_voters

KEY = "interrupted-key"
NODES = range(3)


def discard_entry(cluster, primary, followers):
    send_signal(cluster, signal.SIGKILL, primary, *followers)
    apply_faults(cluster, "kill", *NODES)
    for action in ("restart", "heal"):
        apply_faults(cluster, action, *followers)
    cluster.put_object("key", b"value of the next term")
    apply_faults(cluster, "restart", primary)
    cluster.wait_until_clean()


@requires_rounds
def test_interrupted_large_put_has_a_known_outcome_on_full_disks(tmp_path):
    (tmp_path / "value").write_bytes(os.urandom(500_000))
    with create_cluster_on_ext4(dict.fromkeys(NODES, 64)) as cluster:
        cluster.start(nodes=len(NODES), groups=1)
        cluster.put_object("filler", os.urandom(20_000_000))
        cluster.wait_until_clean()
        primary, *followers = get_voters(cluster)
        for node in followers:  # They are usually killed before the entry arrives. Otherwise the put succeeds.
            cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=300)
        with cluster.start_command("put", KEY, tmp_path / "value", "--timeout-s", 30) as put:
            wait_until(lambda: KEY.encode() in read_segments(cluster, primary), "the primary appends the put")
            pause_process(put.pid)  # Its retry must arrive after the disks have filled.
            try:
                discard_entry(cluster, primary, followers)
                with keep_file_systems_full([get_data_directory(cluster, node) for node in NODES]):
                    for node in NODES:
                        cluster.wait_for_node(node, full=True)
                    put.send_signal(signal.SIGCONT)
                    put.wait()
            finally:
                put.send_signal(signal.SIGCONT)
    assert_promise(put.returncode in (OK, NO_SPACE), f"code {put.returncode}")
