"""P1, P2, P62: after a restore, no store keeps the records that an unfinished catch-up copied from the lost history."""

import re
import signal
import time

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.deployment import MONITORS, Deployment
from cluster.harness import fetch_metrics, wait_until
from cluster.status_codes import OK
from cluster.test_rebuild_from_node_backups import (
    KEYS,
    copy_paused_store,
    put_objects,
    restore_store,
    start_and_rebuild,
    start_cluster,
)

FILLER_KEYS = make_keys(10_000, 20)


def count_copied_records(address):
    try:
        match = re.search(r"^kaskade_node_catch_up_records_total\S* (\d+)", fetch_metrics(address), re.MULTILINE)
    except OSError:
        return 0
    return int(match[1]) if match else 0


def start_slow_catch_up(deployment):
    """Starts node 1, and returns once it has installed the first page of its catch-up."""
    settings, address = deployment.config_path.read_text(), f"{deployment.host}:9200"
    deployment.config_path.write_text(settings + "\n[injection]\nnetwork_delay_ms = 100\n")
    deployment.start_node(1, "--metrics-address", address)
    wait_until(lambda: count_copied_records(address), "the first page")
    deployment.config_path.write_text(settings)


def restore_nodes_0_and_2(deployment):
    """Their backups precede the puts of b"second". Node 1 keeps its disk, and was down during those puts."""
    start_cluster(deployment, group_count=1)
    deployment.stop_processes("node-1")
    for node in (0, 2):
        copy_paused_store(deployment, node)
    for _ in range(10):
        put_objects(deployment, b"second")
    restore_during_catch_up(deployment)


def restore_during_catch_up(deployment):
    """Interrupts a catch-up of the stopped node 1, and restores nodes 0 and 2 from their backups."""
    with BulkClient(deployment) as client:
        assert set(run_requests(lambda key: client.put_object(key, b"filler"), FILLER_KEYS)) == {OK}
    start_slow_catch_up(deployment)
    deployment.stop_processes("node-0", "node-2", signal_number=signal.SIGKILL)
    time.sleep(1)  # Node 1 writes the installed records to its journal.
    deployment.stop_processes("node-1")
    deployment.stop_processes(*MONITORS)
    deployment.replace_etcd(restores_snapshot=False)
    for node in (0, 2):
        restore_store(deployment, node)
    start_and_rebuild(deployment)


def read_puts_through_node_1(deployment):
    """Puts b"third" on nodes 1 and 2, and returns the size from head, and the code and output of get, from 0 and 1."""
    wait_until(lambda: all(deployment.get_node_status(node)["up"] for node in range(3)), "all nodes are up")
    deployment.run("wait-clean", "--timeout-s", 5, check=False)
    deployment.stop_processes("node-0")
    put_objects(deployment, b"third")
    deployment.stop_processes("node-2")
    deployment.start_node(0)
    deployment.wait_for_node(0, up=True)
    result = deployment.run("get", KEYS[0], "-", "--timeout-s", 10, check=False)
    return deployment.run_json("head", KEYS[0])["size"], result.returncode, result.stdout


def test_puts_after_a_restore_beside_an_unfinished_catch_up_are_kept():
    with Deployment() as deployment:
        restore_nodes_0_and_2(deployment)
        assert read_puts_through_node_1(deployment) == (len(b"third"), OK, b"third")
