"""Takeovers, disk faults and operator commands, each amid random faults of all processes."""

import concurrent.futures
import shutil
import time

import pytest

from cluster.harness import wait_until
from cluster.releases import requires_release
from promises.faults import (
    apply_faults,
    apply_monitor_faults,
    assert_no_new_members,
    copy_etcd_directories,
    damage_file,
    read_all_keys_without_each_node,
)
from promises.history import Outcome
from promises.markers import requires_rounds
from promises.schedule import CRASH_ACTIONS, NETWORK_ACTIONS, FaultSchedule
from promises.stores import run_overwrites

ALL_ACTIONS = (*CRASH_ACTIONS, *NETWORK_ACTIONS, "slow-disk")
FILE_PATTERNS = (
    "segments/0*", "segments/*", "blobs/*/*", "index/*.run", "index/*.manifest", "index/*", "sync-mark", "identity"
)


def draw_shape(generator):
    node_count = generator.choice((3, 3, 4, 5))
    options = {"groups": generator.choice((2, 12)), "eviction_delay_ms": generator.choice((300, 30_000))}
    return node_count, {"nodes": node_count, "racks": node_count, **options}


def test_overlapping_takeovers_without_monitors(record_load, generator):
    node_count, options = draw_shape(generator)
    with record_load(**options) as (cluster, recorder):
        schedule = FaultSchedule(cluster, generator, node_count)
        schedule.toggle_monitors(generator.choice(("kill", "pause")))
        schedule.run_steps(30, NETWORK_ACTIONS)
        for node in list(schedule.actions_by_node):
            schedule.end_fault(node)
        recorder.read_all_keys()
        schedule.run_steps(4, ALL_ACTIONS)
        schedule.end_all_faults()
        cluster.wait_until_clean()
        assert_no_new_members(cluster)


def test_voters_restart_directly_after_a_takeover(record_load, generator):
    """The former primary is only silent, so it would accept a voter that has forgotten its promise."""
    node_count, options = draw_shape(generator)
    with record_load(**options) as (cluster, recorder):
        schedule = FaultSchedule(cluster, generator, node_count)
        for _ in range(5):
            primary, *voters = generator.sample(cluster.run_json("explain", 0)["targets"], 3)
            schedule.toggle_monitors("pause")
            schedule.start_fault(primary, generator.choice(NETWORK_ACTIONS))
            time.sleep(generator.choice((0.01, 0.05, 0.3)))
            schedule.start_fault(voters[0], generator.choice(("kill", "power-loss")))
            schedule.start_fault(voters[1], generator.choice(("kill", "pause", "isolate")))
            schedule.end_fault(primary)
            schedule.end_fault(voters[0])
            schedule.toggle_monitors("pause")
            time.sleep(generator.choice((0.1, 0.8)))
            schedule.end_fault(voters[1])
            recorder.wait_for_writes()
        cluster.wait_until_clean()
        assert_no_new_members(cluster)


def roll_back_disk(cluster, generator, node, _stores):
    apply_faults(cluster, "rollback", node)


def damage_random_files(cluster, generator, node, _stores):
    data_directory = cluster.directory / f"node-{node}/data"
    for pattern in generator.sample(("segments/*", "blobs/*/*", "index/*", "sync-mark", "identity", "reserve*"), 3):
        if paths := [path for path in sorted(data_directory.glob(pattern)) if 0 < path.stat().st_size < 2**27]:
            damage_file(generator.choice(paths), generator)
    if generator.random() < 0.2:
        shutil.rmtree(data_directory / generator.choice(("blobs", "index", "segments")), ignore_errors=True)


def delete_random_files(cluster, generator, node, _stores):
    for pattern in generator.sample(("segments/*", "blobs/*/*", "index/*.run", "index/*", "sync-mark"), 2):
        paths = [path for path in sorted(cluster.directory.glob(f"node-{node}/data/{pattern}")) if path.stat().st_size]
        for path in generator.sample(paths, min(len(paths), generator.choice((1, 3)))):
            damage_file(path, generator, kinds=("truncate", "unlink"))


def swap_store(cluster, generator, node, stores):
    """Exchanges the data directory of `node` for an empty one, or for one of `stores`, which it has left before."""
    data_directory = cluster.directory / f"node-{node}/data"
    next_store = stores.pop(generator.randrange(len(stores))) if stores and generator.random() < 0.7 else None
    stores.append(data_directory.rename(data_directory.with_name(f"store-{time.monotonic_ns()}")))
    next_store.rename(data_directory) if next_store else data_directory.mkdir()


@requires_rounds
@pytest.mark.parametrize("change_disk", [roll_back_disk, damage_random_files, swap_store])
def test_one_disk_changes_repeatedly(record_load, generator, change_disk):
    """Every acknowledged write has a copy on a node whose disk stays intact."""
    node_count, options = draw_shape(generator)
    with record_load(**options, capacity_bytes=2**30) as (cluster, recorder):
        schedule, node, stores = FaultSchedule(cluster, generator, node_count), generator.randrange(3), []
        if change_disk is damage_random_files:
            recorder.create_objects(200, 100_000)  # Causes a checkpoint, which writes index files.
        for round_index in range(4):
            if generator.random() < 0.4:
                schedule.toggle_monitors(generator.choice(("kill", "pause")))
            if change_disk is roll_back_disk and (round_index == 0 or generator.random() < 0.7):
                if generator.random() < 0.4:
                    schedule.crash_node(node)
                apply_faults(cluster, "snapshot", node)
            schedule.run_steps(generator.choice((2, 6)), ALL_ACTIONS)
            schedule.crash_node(node)
            print(f"{time.monotonic():.3f} {change_disk.__name__} of node {node}")
            change_disk(cluster, generator, node, stores)
            schedule.end_fault(node)
            schedule.run_steps(generator.choice((0, 4)), ALL_ACTIONS)
        schedule.end_all_faults()
        recorder.read_all_keys()
        read_all_keys_without_each_node(cluster, recorder)


@requires_rounds
@pytest.mark.parametrize("is_running", [False, True])
def test_single_files_are_damaged_or_rolled_back(record_load, generator, is_running):
    """The damaged node then forms a majority with a node that lacks the latest writes."""
    with record_load(nodes=3, capacity_bytes=2**28, sync_delay_ms=0) as (cluster, recorder):
        stale_node, damaged_node, intact_node = generator.sample(range(3), 3)
        schedule, directory = FaultSchedule(cluster, generator, 3), cluster.directory / f"node-{damaged_node}"
        with run_overwrites(recorder):
            wait_until(lambda: list(directory.glob("data/index/*.run")), "a checkpoint")
            apply_faults(cluster, "snapshot", damaged_node)
            schedule.start_fault(stale_node, "kill")
            recorder.wait_for_writes(generator.choice((10, 100, 500)))
        apply_faults(cluster, "pause", damaged_node)
        schedule.start_fault(intact_node, "kill")
        if not is_running:
            apply_faults(cluster, "resume", damaged_node)
            schedule.crash_node(damaged_node)
        for pattern in generator.sample(FILE_PATTERNS, generator.choice((1, 2, 3))):
            paths = [path for path in sorted(directory.glob(f"data/{pattern}")) if path.stat().st_size]
            for path in generator.sample(paths, min(len(paths), generator.choice((1, 3, 1000)))):
                old_path = directory / "snapshot" / path.relative_to(directory / "data")
                if old_path.exists() and generator.random() < 0.5:
                    print("rollback", path)
                    path.write_bytes(old_path.read_bytes())
                else:
                    damage_file(path, generator)
        apply_faults(cluster, "restart", damaged_node, stale_node)
        time.sleep(1.5)
        schedule.end_all_faults()
        read_all_keys_without_each_node(cluster, recorder)


@requires_rounds
def test_every_node_has_damaged_metadata(record_load, generator):
    """Parity and backups make up for one flipped bit in each such file, so no copy is lost."""
    with record_load(nodes=3, capacity_bytes=2**30, sync_delay_ms=0) as (cluster, recorder):
        recorder.key_padding_bytes = 1000
        while not all(list(cluster.directory.glob(f"node-{node}/data/index/*.run")) for node in range(3)):
            recorder.create_objects(100, 100_000)
        recorder.key_padding_bytes = 0
        schedule = FaultSchedule(cluster, generator, 3)
        for node in range(3):
            schedule.crash_node(node)
            for pattern in ("index/*.run", "index/*.manifest", "identity", "sync-mark"):
                for path in cluster.directory.glob(f"node-{node}/data/{pattern}"):
                    if path.stat().st_size:
                        damage_file(path, generator, kinds=("flip",))
        schedule.end_all_faults()
        read_all_keys_without_each_node(cluster, recorder)


def test_uploads_whose_staged_bytes_are_damaged(record_load, generator):
    """One node keeps its incomplete blobs through graceful stops, in which they are damaged."""
    with record_load(nodes=3, groups=4) as (cluster, recorder):
        recorder.size_weights = {100: 4, 700_000: 2, 6_000_000: 1}
        schedule, node = FaultSchedule(cluster, generator, 3), generator.randrange(3)
        for _ in range(4):
            schedule.run_steps(3, ALL_ACTIONS)
            if node in schedule.actions_by_node:
                schedule.end_fault(node)
            schedule.start_fault(node, "stop")
            for path in cluster.directory.glob(f"node-{node}/data/suspended/*/*"):
                if path.stat().st_size:
                    damage_file(path, generator)
            schedule.end_fault(node)
        schedule.end_all_faults()
        recorder.size_weights = {100: 1}
        read_all_keys_without_each_node(cluster, recorder)


@requires_rounds
def test_no_late_acknowledgement_with_one_copy(record_load, generator):
    """A slow disk keeps writes in flight on one node until long after both other nodes have failed."""
    with record_load(nodes=3) as (cluster, recorder):
        recorder.size_weights = {100: 2, 131_073: 1, 3_000_000: 1}
        for sync_delay_ms in (700, 1500):
            absent_node, slow_node, destroyed_node = generator.sample(range(3), 3)
            apply_faults(cluster, "kill", absent_node)
            recorder.wait_for_writes(10)
            cluster.apply_fault("slow-disk", f"node:{slow_node}", sync_delay_ms=sync_delay_ms)
            time.sleep(generator.uniform(0.1, 0.5))
            apply_faults(cluster, generator.choice(("kill", "power-loss")), destroyed_node)
            failure_time_s = time.monotonic()
            apply_faults(cluster, "wipe", destroyed_node)
            time.sleep(3.5)
            puts = [put for put in recorder.operations if put.kind == "put" and put.outcome is Outcome.OK]
            assert [put for put in puts if put.end_s > failure_time_s + 1] == []
            cluster.apply_fault("restart", "all")
            cluster.wait_until_clean()


@requires_rounds
@pytest.mark.parametrize("change_disk", [roll_back_disk, delete_random_files, swap_store])
def test_repaired_copy_is_complete_when_clean(record_load, generator, change_disk):
    """After `wait-clean`, both other disks are destroyed, so that every answer comes from the repaired one."""
    with record_load(nodes=3, capacity_bytes=2**28, sync_delay_ms=0) as (cluster, recorder):
        schedule, stores = FaultSchedule(cluster, generator, 3), []
        node, *other_nodes = generator.sample(range(3), 3)
        with run_overwrites(recorder):
            wait_until(lambda: list(cluster.directory.glob(f"node-{node}/data/index/*.run")), "a checkpoint")
            apply_faults(cluster, "snapshot", node)
            for _ in range(2):
                schedule.run_steps(4, ALL_ACTIONS)
                schedule.crash_node(node)
                change_disk(cluster, generator, node, stores)
                schedule.end_fault(node)
            schedule.end_all_faults()
        recorder.is_load_suspended = True
        recorder.read_all_keys()
        cluster.wait_until_clean()
        apply_faults(cluster, "kill", *other_nodes)
        apply_faults(cluster, "wipe", *other_nodes)
        schedule.start_fault(node, generator.choice((*CRASH_ACTIONS, "slow-disk")))
        schedule.end_all_faults()
        for other_node in other_nodes:
            cluster.wait_for_node(other_node, up=True, generation=2)
        wait_until(lambda: cluster.run("declare-lost", "--yes", check=False).returncode == 0, "declare-lost succeeds")
        recorder.read_all_keys()
        recorder.is_load_suspended = False


@requires_rounds
def test_several_nodes_start_on_empty_directories(record_load, generator):
    """Each store that a node leaves is intact, and the first one returns at the end. Only one node writes elsewhere."""
    node_count, options = draw_shape(generator)
    with record_load(**options) as (cluster, recorder):
        schedule = FaultSchedule(cluster, generator, node_count)
        for _ in range(2):
            stores_by_node = {node: [] for node in range(3)}
            schedule.run_steps(4, ALL_ACTIONS)
            nodes = generator.sample(range(3), generator.choice((2, 3)))
            for node in nodes:
                schedule.crash_node(node)
            for node in nodes:
                swap_store(cluster, generator, node, stores_by_node[node])
                schedule.end_fault(node)
            schedule.run_steps(4, ALL_ACTIONS)
            for node in nodes:
                schedule.crash_node(node)
            for node in nodes:
                shutil.rmtree(cluster.directory / f"node-{node}/data")
                stores_by_node[node][0].rename(cluster.directory / f"node-{node}/data")
                schedule.end_fault(node)
            schedule.run_steps(4, ALL_ACTIONS)
            schedule.end_all_faults()
            recorder.read_all_keys()
            cluster.wait_until_clean()


@requires_rounds
@pytest.mark.parametrize("command", ["trust-disks", "declare-lost"])
def test_operator_command_races_with_faults(record_load, generator, command):
    """No disk is rolled back, and only one is declared lost, so neither command may lose a write."""
    node_count, options = draw_shape(generator)
    with record_load(**options) as (cluster, recorder), concurrent.futures.ThreadPoolExecutor(1) as pool:
        schedule = FaultSchedule(cluster, generator, node_count)
        for _ in range(2):
            schedule.run_steps(6, ALL_ACTIONS)
            nodes = generator.sample(range(node_count), node_count)
            for node in nodes:
                schedule.start_fault(node, "power-loss")
            for node in nodes[1:]:
                schedule.end_fault(node)
            cluster.wait_for_node(nodes[0], up=False)
            arguments = [f"node:{nodes[0]}"] if command == "declare-lost" else []
            commands = pool.map(
                lambda _: cluster.run(command, *arguments, "--yes", "--timeout-s", 1, check=False), range(4)
            )
            time.sleep(generator.uniform(0, 0.5))
            if generator.random() < 0.7:  # Otherwise the absent node may return during the command.
                schedule.nodes = nodes[1:]
                del schedule.actions_by_node[nodes[0]]
            schedule.run_steps(6, ALL_ACTIONS)
            schedule.nodes = range(node_count)
            for result in commands:
                print(result.returncode, result.stdout[-300:], result.stderr[-200:])
            schedule.end_all_faults()
            recorder.read_all_keys()
            cluster.wait_until_clean()


@requires_rounds
def test_etcd_and_backups_are_restored(record_load, generator):
    node_count, options = draw_shape(generator)
    with record_load(**options) as (cluster, recorder):
        schedule = FaultSchedule(cluster, generator, node_count)
        backup_paths = [cluster.directory / f"monitor-{index}/map-backup" for index in range(3)]
        schedule.run_steps(generator.choice((0, 4)), ALL_ACTIONS)
        apply_monitor_faults(cluster, "kill")
        copy_etcd_directories(cluster, "data", "snapshot")
        backups = [path.read_bytes() for path in backup_paths]
        apply_monitor_faults(cluster, "restart")
        if node_count > 3 and generator.random() < 0.5:
            cluster.run("drain", f"node:{generator.randrange(node_count)}", check=False)
        schedule.run_steps(12, ALL_ACTIONS)
        apply_monitor_faults(cluster, "kill")
        copy_etcd_directories(cluster, "snapshot", "data")
        for path, backup in zip(backup_paths, backups):
            path.write_bytes(backup)
        for node in generator.sample(range(node_count), generator.choice((0, 2, node_count))):
            schedule.crash_node(node)
        apply_monitor_faults(cluster, "restart")
        schedule.run_steps(12, ALL_ACTIONS)
        schedule.end_all_faults()
        cluster.run("wait-clean", "--timeout-s", 60)


@requires_rounds
def test_nodes_are_destroyed_once_that_is_declared_safe(record_load, generator):
    with record_load(nodes=6, eviction_delay_ms=generator.choice((300, 30_000))) as (cluster, recorder):
        schedule, nodes = FaultSchedule(cluster, generator, 6), generator.choice(((0, 1, 2), (3, 1, 5)))
        targets = [f"node:{node}" for node in nodes]
        recorder.create_objects(30, 700_000)
        cluster.run("drain", *targets)
        for step_index in range(1000):
            if step_index < 20:
                schedule.run_steps(1, (*ALL_ACTIONS, "fill-disk"))
            else:
                schedule.end_all_faults()
            if cluster.run("safe-to-destroy", *targets, "--timeout-s", 1, check=False).returncode == 0:
                break
        else:
            pytest.fail("the drained nodes never became safe to destroy")
        for node in (*nodes, generator.choice(sorted(set(range(6)) - set(nodes)))):
            schedule.start_fault(node, "kill")
            apply_faults(cluster, "wipe", node)
        schedule.end_all_faults()


@requires_release
def test_rolling_upgrade_amid_faults(record_load, generator, select_release):
    node_count, options = draw_shape(generator)
    with record_load(**options) as (cluster, recorder):
        schedule = FaultSchedule(cluster, generator, node_count)
        select_release("new")
        for monitor in range(3):
            for action in ("stop", "restart"):
                cluster.apply_fault(action, f"monitor:{monitor}")
        old_nodes = generator.sample(range(node_count), node_count)
        while old_nodes:
            restarted_node = generator.choice(old_nodes)
            schedule.crash_node(restarted_node)
            select_release("old")
            schedule.end_fault(restarted_node)
            select_release("new")
            schedule.run_steps(4, ("pause", "isolate", "slow-disk"))
            upgraded_node = old_nodes.pop()
            schedule.crash_node(upgraded_node)
            schedule.end_fault(upgraded_node)
        schedule.run_steps(16, ALL_ACTIONS)
        schedule.end_all_faults()
        cluster.wait_until_clean()
        assert cluster.run_json("status")["epoch"] >= 2**48
        assert_no_new_members(cluster)
