"""P1, P2: a store that returns after a restore of the other voters must hold exactly the history of its group.

No epoch is lost in these restores, so the group keeps its lineage.
"""

import ctypes
import signal
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import pause_process
from cluster.restores import (
    KEYS,
    copy_store,
    count_copied_records,
    override_quorum,
    put_objects,
    restore_store,
    start_slow_catch_up,
    start_with_objects,
)
from cluster.status_codes import OK
from promises.markers import requires_rounds

COMMIT_NOTICE_DELAY_S = 5
SHARED_COUNT = 3000


class SnapshotDeployment(Deployment):
    """Has its proof files in its own directory, so that a test can restore them as a machine's snapshot does."""

    def start_node(self, node, *options, rack=None):
        super().start_node(node, *options, "--proof-file", self.directory / f"proof-{node}", rack=rack)


def put_fillers(client, keys, size=1000):
    assert set(run_requests(lambda key: client.put_object(key, bytes(size)), keys)) == {OK}


def create_backups(deployment):
    """Kills the monitors first, so that no later epoch exists."""
    time.sleep(0.3)  # The monitors write their backups of the map.
    deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
    for node in (0, 2):
        copy_store(deployment, node)


def restore_backups(deployment):
    """Kills the running nodes, and starts the monitors, and nodes 0 and 2 on their backups."""
    deployment.stop_processes(*(name for name in deployment.processes if "node" in name), signal_number=signal.SIGKILL)
    deployment.start_monitors()
    for node in (0, 2):
        restore_store(deployment, node)
        deployment.start_node(node)
    override_quorum(deployment, 1)
    deployment.wait_for_node(1, up=False)


def assert_node_1_has_value(deployment, expected_value):
    """Starts node 1, makes it the primary by giving it the newest log, and compares the sizes of KEYS."""
    deployment.start_node(1)
    deployment.wait_for_node(1, up=True)
    wait_until(lambda: 1 in deployment.run_json("locate", KEYS[0])["voters"], "node 1 is a voter")
    deployment.run("wait-clean", "--timeout-s", 10, check=False)  # Lost records have no payloads.
    deployment.stop_processes("node-0")
    deployment.put_object("other", b"other")
    deployment.stop_processes("node-2")
    deployment.start_node(0)
    sizes = [deployment.run_json("head", key)["size"] for key in KEYS]
    assert_promise(set(sizes) == {len(expected_value)}, sizes)


def wait_for_copied_records(deployment, record_count):
    wait_until(lambda: count_copied_records(f"{deployment.host}:9200") > record_count, f"{record_count} records")


@requires_rounds
@pytest.mark.parametrize("is_interrupted_again", [False, True])
def test_second_unfinished_catch_up_hides_no_lost_record(is_interrupted_again):
    with Deployment() as deployment:
        start_with_objects(deployment, group_count=1)
        with BulkClient(deployment) as client:
            deployment.stop_processes("node-1")
            put_fillers(client, make_keys(SHARED_COUNT, 20))
            start_slow_catch_up(deployment)
            deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
            pause_process(deployment.processes["node-1"].pid)
            for node in (0, 2):
                copy_store(deployment, node)
            assert {client.put_object(key.encode(), b"second") for key in KEYS} == {OK}
            put_fillers(client, make_keys(15_000, 200, b"lost"), size=10)
        deployment.processes["node-1"].send_signal(signal.SIGCONT)
        wait_for_copied_records(deployment, SHARED_COUNT + len(KEYS))
        deployment.stop_processes("node-0", "node-2", signal_number=signal.SIGKILL)
        time.sleep(1)  # Node 1 writes the installed records to its journal.
        restore_backups(deployment)
        arguments = ("declare-lost", "node:1", "--yes")
        wait_until(lambda: deployment.run(*arguments, check=False).returncode == OK, "declare-lost succeeds")
        with BulkClient(deployment) as client:
            put_fillers(client, [b"hot"] * 16_000, size=10)
            put_fillers(client, make_keys(15_000, 200, b"later"), size=10)
        if is_interrupted_again:
            start_slow_catch_up(deployment)
            wait_for_copied_records(deployment, SHARED_COUNT + len(KEYS))
            deployment.stop_processes("node-1")
        assert_node_1_has_value(deployment, b"first")


def list_first_key(client):
    """Starts a takeover if the primary is silent, without a request in the log. Returns the result code."""
    page, size = ctypes.c_void_p(), ctypes.c_size_t(0)
    code = client.library.kaskade_list(client.handle, b"", size, b"", size, 1, ctypes.byref(page))
    client.library.kaskade_free(page)
    return code


@requires_rounds
@pytest.mark.parametrize("pause_count", [0, 6])
def test_voter_that_lost_only_no_ops_copies_later_puts(pause_count):
    with SnapshotDeployment() as deployment:
        start_with_objects(deployment, group_count=1)
        with BulkClient(deployment, timeout_s=3) as client:
            time.sleep(COMMIT_NOTICE_DELAY_S)
            create_backups(deployment)
            proofs = {path: path.read_bytes() for path in deployment.directory.glob("proof-[02]")}
            for index in range(pause_count):  # Each takeover appends a no-op.
                process = deployment.processes[f"node-{index % 3}"]
                pause_process(process.pid)
                list_first_key(client)
                process.send_signal(signal.SIGCONT)
                time.sleep(0.5)
        time.sleep(COMMIT_NOTICE_DELAY_S)
        deployment.stop_processes("node-0", "node-2", signal_number=signal.SIGKILL)
        for path, content in proofs.items():
            path.write_bytes(content)
        restore_backups(deployment)
        put_objects(deployment, b"the third")
        with BulkClient(deployment) as client:
            put_fillers(client, make_keys(SHARED_COUNT, 20))
        assert_node_1_has_value(deployment, b"the third")
