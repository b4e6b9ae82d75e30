"""Steps and checks of the tests that lose or restore etcd, the map backups and the disks of a Deployment."""

import json
import re
import shutil
import signal
import time

from cluster.deployment import INITIAL_NODES, MONITORS
from cluster.harness import fetch_metrics, wait_until
from cluster.known_issues import assert_promise
from cluster.processes import pause_process
from cluster.status_codes import CANCELLED, OK, UNAVAILABLE

KEYS = [f"key-{index}" for index in range(8)]
MANY_KEYS = [f"clip-{index}" for index in range(40)]
EPOCH_MARK_DELAY_S = 2.5  # A node syncs an epoch that changes none of its groups after 1 s.


def start_nodes(deployment, nodes=INITIAL_NODES):
    for node in nodes:
        deployment.start_node(node)


def stop_nodes(deployment, *nodes):
    deployment.stop_processes(*(f"node-{node}" for node in nodes))


def kill_nodes(deployment, *nodes):
    deployment.stop_processes(*(f"node-{node}" for node in nodes), signal_number=signal.SIGKILL)


def start_three_nodes(deployment, group_count=1):
    deployment.create(group_count, node_count=3)
    deployment.start_etcd()
    deployment.start_monitors()
    start_nodes(deployment, range(3))
    deployment.wait_until_clean()


def start_with_objects(deployment, group_count=3):
    """Starts three nodes, and puts b"first" under KEYS."""
    start_three_nodes(deployment, group_count)
    put_objects(deployment, b"first")
    deployment.wait_until_clean()


def start_on_another_machine(deployment, node):
    """The node's former machine keeps its proof file."""
    start_count = deployment.read_log(f"node-{node}").count("registering")
    deployment.start_node(node, "--proof-file", deployment.directory / "proof")
    wait_until(lambda: deployment.read_log(f"node-{node}").count("registering") > start_count, f"node {node} starts")


def restart_monitors(deployment):
    deployment.stop_processes(*MONITORS)
    deployment.start_monitors()


def replace_stopped_node(deployment, node, new_node):
    stop_nodes(deployment, node)
    deployment.start_node(new_node)
    wait_until(lambda: deployment.get_nodes().get(new_node, {}).get("up"), "the new node is up")
    deployment.run("add", f"node:{new_node}")
    deployment.run("drain", f"node:{node}")
    deployment.wait_until_clean()


def put_objects(deployment, value, keys=KEYS):
    for key in keys:
        deployment.put_object(key, value)


def read_values(deployment, keys=KEYS):
    return [deployment.get_object(key) for key in keys]


def read_during_restarts(deployment):
    """Returns the values of KEYS with all three nodes up, and with each node stopped."""
    deployment.wait_until_clean()
    values = [read_values(deployment)]
    for node in range(3):
        stop_nodes(deployment, node)
        values.append(read_values(deployment))
        deployment.start_node(node)
        deployment.wait_until_clean()
    return values


def copy_store(deployment, node):
    """Copies the node's data directory for restore_store. A running node is paused meanwhile."""
    process = deployment.processes.get(f"node-{node}")
    if process:
        pause_process(process.pid)
    shutil.copytree(deployment.directory / f"data-{node}", deployment.directory / f"backup-{node}")
    if process:
        process.send_signal(signal.SIGCONT)


def wipe_store(deployment, node):
    shutil.rmtree(deployment.directory / f"data-{node}")


def restore_store(deployment, node):
    wipe_store(deployment, node)
    (deployment.directory / f"backup-{node}").rename(deployment.directory / f"data-{node}")


def replace_disk(deployment, node):
    kill_nodes(deployment, node)
    wipe_store(deployment, node)
    deployment.start_node(node)


def save_snapshot(deployment, name="etcd.snapshot"):
    """Deployment.replace_etcd restores the snapshot with the default `name`."""
    deployment.run_etcdctl(f"snapshot save {name}")


def read_backups(deployment):
    return {path: path.read_bytes() for path in deployment.directory.glob("monitor-*.map")}


def replace_backups(deployment, backups):
    """Leaves only the map backups in `backups`, which is empty or a result of read_backups."""
    for path in deployment.directory.glob("monitor-*.map"):
        path.write_bytes(backups[path]) if path in backups else path.unlink()


def save_etcd_and_backups(deployment):
    deployment.stop_processes(*MONITORS)
    backups = read_backups(deployment)
    save_snapshot(deployment)
    deployment.start_monitors()
    return backups


def lose_etcd(deployment, backups, restores_snapshot=True):
    """Kills every process and starts the monitors, with only the map backups in `backups`."""
    deployment.stop_processes(*(set(deployment.processes) - {"etcd"}), signal_number=signal.SIGKILL)
    deployment.replace_etcd(restores_snapshot)
    replace_backups(deployment, backups)
    deployment.start_monitors()


def replace_etcd_and_wait(deployment, loses_backups=False, restores_snapshot=False):
    """Replaces etcd beside running nodes, and waits for its repair."""
    if loses_backups:
        deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
        replace_backups(deployment, {})
    deployment.replace_etcd(restores_snapshot)
    if loses_backups:
        deployment.start_monitors()
    wait_for_repair(deployment)


def wait_until_monitors_are_named(deployment):
    """Commits an epoch after all monitors have started, so that the witnesses' monitor quorum includes each."""
    deployment.wait_until_monitors_are_up()
    deployment.run("throttle", "3GB")


def add_and_remove_nodes(deployment, nodes):
    start_nodes(deployment, nodes)
    wait_until(lambda: all(deployment.get_nodes().get(node, {}).get("up") for node in nodes), "the new nodes are up")
    selectors = [f"node:{node}" for node in nodes]
    deployment.run("drain", *selectors)
    deployment.wait_until_clean()
    stop_nodes(deployment, *nodes)
    for node in nodes:
        deployment.wait_for_node(node, up=False)
    deployment.run("remove", *selectors)


def start_and_save_snapshot(deployment):
    """Starts three nodes with "old" under "key". Each has stored an epoch that the snapshot lacks."""
    start_three_nodes(deployment)
    deployment.put_object("key", b"old")
    save_snapshot(deployment)
    deployment.run("throttle", "1GB")
    time.sleep(EPOCH_MARK_DELAY_S)


def start_and_replace_two_voters(deployment, changes_leader):
    """After the snapshot, nodes 4 and 5 replace the stopped nodes 1 and 2."""
    start_and_save_snapshot(deployment)
    for node in (1, 2):
        replace_stopped_node(deployment, node, node + 3)
    if changes_leader:
        restart_monitors(deployment)


def move_all_groups_after_a_backup(deployment):
    """Moves the groups to nodes 1, 6 and 8, and puts "new" there. Returns backups that know neither 6 nor 8."""
    put_objects(deployment, b"old", MANY_KEYS)
    backups = save_etcd_and_backups(deployment)
    deployment.run("maintenance", "on")
    start_nodes(deployment, (6, 8))
    wait_until(lambda: deployment.run("add", "node:6", "node:8", check=False).returncode == OK, "2 nodes join")
    deployment.run("drain", *(f"node:{node}" for node in (0, 2, 3, 4, 5)))
    deployment.run("maintenance", "off")
    deployment.wait_until_clean()
    put_objects(deployment, b"new", MANY_KEYS)
    return backups


def get_status(deployment):
    """Returns an empty dictionary while no monitor answers."""
    result = deployment.run("status", "--json", check=False)
    return json.loads(result.stdout) if result.returncode == OK else {}


def wait_for_repair(deployment):
    """Waits until etcd holds the newest epoch, and the map can change."""

    def is_repaired():
        status = get_status(deployment)
        if status.get("map_store") != "ok" or status["epoch"] == 0:
            return False
        return b"%020d" % status["epoch"] in deployment.run_etcdctl("get /kaskade/ --prefix").stdout

    wait_until(is_repaired, "etcd is repaired", timeout_s=30)


def wait_for_missing_witnesses(deployment, *nodes):
    def are_missing():
        status = get_status(deployment)
        return status.get("map_store") == "no_quorum" and status["missing_witnesses"] == sorted(nodes)

    wait_until(are_missing, f"the witnesses form no quorum without the nodes {nodes}", timeout_s=30)


def override_quorum(deployment, *absent_nodes):
    wait_for_missing_witnesses(deployment, *absent_nodes)
    deployment.run("rebuild-map", "--yes")


def put_with_trusted_disks(deployment, value, absent_node):
    """Puts "key" beside `absent_node`, for which the witnesses or the group may wait. etcd must be intact."""

    def release_and_put():
        # An override before the other nodes answer would leave a single witness, which never forms a restart quorum.
        if get_status(deployment).get("missing_witnesses") not in ([], [absent_node]):
            return False
        deployment.run("trust-disks", "--yes", check=False)
        return deployment.run("put", "key", "-", "--timeout-s", 2, stdin=value, check=False).returncode == OK

    wait_until(release_and_put, "two nodes take a write")


def assert_no_stale_read(deployment, expected_value=b"new", key="key", timeout_s=8):
    """The get gives the acknowledged value, or is unavailable."""
    result = deployment.run("get", key, "-", "--timeout-s", timeout_s, check=False)
    assert_promise(result.returncode == UNAVAILABLE or result.stdout == expected_value, result)


def assert_value_is_served(deployment, expected_value=b"new"):
    result = deployment.run("get", "key", "-", "--timeout-s", 30, check=False)
    assert_promise(result.stdout == expected_value, (result, deployment.run("status", check=False).stdout))


def assert_override_needs_confirmation(deployment, *absent_nodes):
    """Each command that would continue without `absent_nodes` states its assumptions, and asks."""
    wait_for_missing_witnesses(deployment, *absent_nodes)
    selectors = [f"node:{node}" for node in absent_nodes]
    assert deployment.run_json("rebuild-map", "--dry-run")["missing_witnesses"] == sorted(absent_nodes)
    for command in (["rebuild-map"], ["trust-disks"], ["declare-lost", *selectors]):
        result = deployment.run(*command, stdin=b"yes\n", check=False)
        assert_promise(result.returncode == CANCELLED and b"groups may serve older values" in result.stderr, result)
    assert deployment.run_json("status")["map_store"] == "no_quorum"


def list_endangered_groups(deployment, node):
    """Returns the groups that `declare-lost` lists for the stopped `node`."""
    deployment.wait_for_node(node, up=False)
    command = ("declare-lost", f"node:{node}", "--dry-run", "--json")
    result = wait_until(lambda: (run := deployment.run(*command, check=False)).returncode == OK and run, "the plan")
    return [group["group"] for group in json.loads(result.stdout)["groups"]]


def list_quarantined_keys(deployment):
    return {version["key"] for version in deployment.run_json("quarantine", "list")["versions"]}


def assert_write_is_quarantined(deployment, *options):
    """Restores "new" under "key". `options` go to `quarantine restore`."""
    wait_until(lambda: "key" in list_quarantined_keys(deployment), "the write is in quarantine", timeout_s=30)
    deployment.wait_until_clean()
    deployment.run("quarantine", "restore", "key", *options)
    assert_value_is_served(deployment)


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
