"""Records what clients see while processes and disks fail, and checks the record against the documented promises."""

import concurrent.futures
import contextlib
import os
import signal
import subprocess
import time

import pytest

from cluster.harness import RECOVERY_ACTIONS, wait_until
from promises.clients import NativeClient, create_payload
from promises.faults import apply_faults, assert_no_new_members, damage_file, send_signal
from promises.history import Outcome


def test_node_rack_and_monitor_failures(record_load, generator):
    with record_load(nodes=generator.choice((4, 6))) as (cluster, recorder):
        for action in generator.sample(("kill", "stop", "power-loss", "pause", "isolate"), 5):
            target = generator.choice(("node", "rack")) + f":{generator.randrange(3)}"
            direction = generator.choice(({}, {"direction": "in"}, {"direction": "out"})) if action == "isolate" else {}
            monitor_action = generator.choice((None, None, "kill", "pause"))
            if monitor_action:
                cluster.apply_fault(monitor_action, "monitor:leader")
            cluster.apply_fault(action, target, **direction)
            recorder.wait_for_writes(60)
            cluster.apply_fault(RECOVERY_ACTIONS[action], target)
            if monitor_action:
                cluster.apply_fault(RECOVERY_ACTIONS[monitor_action], "monitor:leader")
            if action == "power-loss":  # Rule O: until it has caught up, its groups would wait for the next target.
                cluster.wait_until_clean()
        cluster.wait_until_clean()
        assert_no_new_members(cluster)


def test_overlapping_signals(record_load, generator):
    with record_load(nodes=generator.choice((3, 5))) as (cluster, recorder):
        for _ in range(8):
            paused_node, killed_node = generator.sample(range(3), 2)
            send_signal(cluster, signal.SIGSTOP, paused_node)
            time.sleep(generator.uniform(0, 0.25))
            apply_faults(cluster, generator.choice(("kill", "power-loss")), killed_node)
            send_signal(cluster, signal.SIGCONT, paused_node)
            time.sleep(generator.uniform(0, 0.1))
            apply_faults(cluster, "restart", killed_node)
            recorder.wait_for_writes(5)
        cluster.wait_until_clean()
        assert_no_new_members(cluster)


def test_no_answer_with_one_live_replica(record_load, generator):
    with record_load(nodes=3) as (cluster, recorder):
        for first_action, action in (("kill",) * 2, ("pause",) * 2, ("stop", "power-loss"), ("power-loss",) * 2):
            cluster.wait_until_clean()
            first_node, second_node = generator.sample(range(3), 2)
            apply_faults(cluster, first_action, first_node)
            recorder.wait_for_writes(20)
            apply_faults(cluster, action, second_node)
            with recorder.expect_outage():
                time.sleep(0.6)
            # The node that returns lacks the latest writes, and is one of the only 2 live replicas.
            apply_faults(cluster, RECOVERY_ACTIONS[first_action], first_node)
            if first_action == "power-loss":  # Nothing proves its disk intact.
                with recorder.expect_outage():
                    time.sleep(0.6)
            else:
                recorder.wait_for_writes(20)
            apply_faults(cluster, RECOVERY_ACTIONS[action], second_node)
        cluster.wait_until_clean()
        assert_no_new_members(cluster)


def test_power_loss_of_everything_and_one_disk_destroyed(record_load, generator):
    """Each acknowledged write must have been synced on 2 nodes, so it outlives the loss of any one of them."""
    with record_load(nodes=generator.choice((3, 4)), sync_delay_ms=15) as (cluster, recorder):
        for _ in range(2):
            cluster.apply_fault("power-loss", "all")
            apply_faults(cluster, "wipe", generator.randrange(3))
            cluster.apply_fault("restart", "all")
            recorder.wait_for_writes()
            cluster.wait_until_clean()


@pytest.mark.parametrize("damage", ["wipe", "rollback"])
def test_old_or_empty_disk_does_not_vote(record_load, generator, damage):
    """Two nodes hold the latest writes. One loses them, and forms a majority with the node that never had them."""
    with record_load(nodes=3) as (cluster, recorder):
        stale_node, damaged_node, intact_node = generator.sample(range(3), 3)
        apply_faults(cluster, "kill", stale_node)
        apply_faults(cluster, "snapshot", damaged_node)
        recorder.wait_for_writes()
        time.sleep(1)  # With the other holder down, only a heartbeat that followed the snapshot reveals a rollback.
        send_signal(cluster, signal.SIGKILL, damaged_node, intact_node)
        apply_faults(cluster, "kill", damaged_node, intact_node)
        with recorder.expect_outage():
            apply_faults(cluster, damage, damaged_node)
            apply_faults(cluster, "restart", damaged_node, stale_node)
            time.sleep(1.5)
        apply_faults(cluster, "restart", intact_node)


def test_corruption_and_loss_of_a_good_copy(record_load, generator):
    with record_load(nodes=3) as (cluster, recorder):
        corrupted_node, wiped_node, intact_node = generator.sample(range(3), 3)
        recorder.wait_for_writes(300)
        cluster.wait_until_clean()
        apply_faults(cluster, "kill", wiped_node)
        for _ in range(10):  # Most payloads in the journal have been overwritten, and are never read.
            cluster.apply_fault("corrupt", f"node:{corrupted_node}", seed=generator.randrange(2**31))
        apply_faults(cluster, "kill", corrupted_node)  # Empties its caches.
        apply_faults(cluster, "restart", corrupted_node)
        recorder.wait_for_writes()
        apply_faults(cluster, "kill", intact_node)  # Makes the corrupted node the primary, which supplies the payloads.
        cluster.wait_for_node(intact_node, up=False)
        apply_faults(cluster, "restart", intact_node)
        recorder.read_all_keys()
        assert cluster.get_node_status(corrupted_node)["generation"] == 1, "damaged payloads made the node a new member"
        assert "is now missing" in cluster.read_log(f"node-{corrupted_node}"), "no damage was read"
        apply_faults(cluster, "wipe", wiped_node)
        apply_faults(cluster, "restart", wiped_node)


def test_damaged_log_tail_with_another_node_down(start_cluster, generator):
    """A killed node has not durably applied its last write. That payload is damaged, and only 2 nodes are up."""
    cluster = start_cluster(nodes=3, groups=4)
    down_node, damaged_node, intact_node = generator.sample(range(3), 3)
    apply_faults(cluster, "kill", down_node)
    for round_index, killed_nodes in enumerate(([damaged_node], [damaged_node, intact_node])):
        payload = create_payload(f"tail{round_index}:3000")
        # The start of a term syncs the journal, and with it the application of the put. A listing waits for peering.
        wait_until(lambda: cluster.get_node_status(down_node)["primary_count"] == 0, "the takeovers are ratified")
        cluster.run("ls")
        cluster.put_object("key", payload)
        apply_faults(cluster, "power-loss", *killed_nodes)
        # Only the disks lose their unsynced writes. Machines that also lose their memory would wait for `down_node`.
        for node in killed_nodes:
            (cluster.directory / f"node-{node}/proof").rename(cluster.directory / f"node-{node}/kept-proof")
        apply_faults(cluster, "stop", *killed_nodes)
        for node in killed_nodes:
            (cluster.directory / f"node-{node}/kept-proof").rename(cluster.directory / f"node-{node}/proof")
        (path,) = (cluster.directory / f"node-{damaged_node}/data/segments").iterdir()
        path.write_bytes(path.read_bytes().replace(payload[:2000], payload[1999::-1]))
        apply_faults(cluster, "restart", *killed_nodes)
        assert cluster.get_object("key") == payload
        log_text = cluster.read_log(f"node-{damaged_node}")
        assert log_text.count("the payload of unapplied index") == round_index + 1
        assert cluster.get_node_status(damaged_node)["generation"] == 1
    apply_faults(cluster, "restart", down_node)
    cluster.wait_until_clean()


def test_full_disks(record_load, generator):
    with record_load(nodes=3) as (cluster, recorder):
        nodes = generator.sample(range(3), 3)
        apply_faults(cluster, "fill-disk", nodes[0])
        recorder.wait_for_writes(100)
        apply_faults(cluster, "fill-disk", *nodes[1:])
        # Replaced objects free some space, which these puts use up.
        assert any("code 6" in recorder.create(recorder.client, 3_000_000).detail for _ in range(30))
        recorder.read_all_keys()
        apply_faults(cluster, "kill", nodes[1])
        apply_faults(cluster, "heal", nodes[0], nodes[2])
        apply_faults(cluster, "restart", nodes[1])


def test_open_client_works_without_monitors(record_load):
    with record_load(nodes=3) as (cluster, recorder):
        for monitor in range(3):
            cluster.apply_fault("kill", f"monitor:{monitor}")
        recorder.wait_for_writes(200)
        assert recorder.create(recorder.client, 700_000).outcome is Outcome.OK
        recorder.read_all_keys()
        apply_faults(cluster, "kill", 0)
        cluster.start()


def test_s3_with_killed_gateway_and_nodes(record_load, generator, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    with record_load(nodes=4, s3=True) as (cluster, recorder):
        for action in ("kill", "power-loss", "kill"):
            apply_faults(cluster, action, generator.randrange(4))
            recorder.wait_for_writes(30)
            os.kill(cluster.get_pid("gateway"), signal.SIGKILL)
            time.sleep(0.1)
            cluster.start()
            recorder.wait_for_writes(30)


def test_rollback_directly_after_acknowledgements_and_loss_of_another_node(record_load, generator):
    """The monitors may miss so short a rollback. The other holder is up, or returns at the same time."""
    with record_load(nodes=3) as (cluster, recorder):
        for is_total_outage in (False, True):
            slow_node, damaged_node, intact_node = generator.sample(range(3), 3)
            apply_faults(cluster, "pause", slow_node)
            recorder.wait_for_writes(10)
            apply_faults(cluster, "snapshot", damaged_node)
            recorder.wait_for_writes(5)
            send_signal(cluster, signal.SIGKILL, damaged_node, slow_node)
            cluster.apply_fault("kill", "all" if is_total_outage else f"node:{damaged_node}")
            apply_faults(cluster, "rollback", damaged_node)
            cluster.apply_fault("restart", "all")
            recorder.wait_for_writes(10)
            cluster.wait_until_clean()
            apply_faults(cluster, "kill", intact_node)
            recorder.read_all_keys()
            apply_faults(cluster, "restart", intact_node)
            cluster.wait_until_clean()


def test_damaged_files_with_one_other_holder(record_load, generator):
    """Damages the files of a dead node, and lets it form a majority with a node that lacks the latest writes."""
    with record_load(nodes=3) as (cluster, recorder):
        stale_node, damaged_node, intact_node = generator.sample(range(3), 3)
        apply_faults(cluster, "kill", stale_node)
        recorder.wait_for_writes(150)
        send_signal(cluster, signal.SIGKILL, damaged_node, intact_node)
        apply_faults(cluster, "kill", damaged_node, intact_node)
        data_directory = cluster.directory / f"node-{damaged_node}/data"
        for pattern in generator.sample(("segments/*", "segments/*", "blobs/*/*", "blobs/*/*", "index/*"), 2):
            if paths := [path for path in sorted(data_directory.glob(pattern)) if path.stat().st_size]:
                damage_file(generator.choice(paths[-3:]), generator)
        apply_faults(cluster, "restart", damaged_node, stale_node)
        time.sleep(1)
        apply_faults(cluster, "restart", intact_node)


def test_data_moves_during_failures(record_load, generator):
    """A client that was idle meanwhile still has the first map, in which the drained nodes hold every group."""
    with record_load(nodes=3) as (cluster, recorder):
        with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as idle_client:
            cluster.start(nodes=6)
            cluster.run("add", "node:3", "node:4", "node:5")
            cluster.run("drain", "node:0", "node:1", "node:2")
            for node in generator.sample(range(6), 3):
                apply_faults(cluster, generator.choice(("kill", "power-loss")), node)
                time.sleep(generator.uniform(0, 0.2))
                apply_faults(cluster, "restart", node)
            cluster.wait_until_clean()
            cluster.run("safe-to-destroy", "node:0", "node:1", "node:2")
            apply_faults(cluster, "kill", 0, 1, 2, 3)
            apply_faults(cluster, "wipe", 0, 1, 2, 3)
            recorder.read_all_keys(idle_client)
            cluster.start()


def test_random_overlapping_faults(record_load, generator):
    """Any number of nodes may be faulty at once. One of them loses its disk."""
    with record_load(nodes=generator.choice((3, 4, 6)), groups=generator.choice((2, 12))) as (cluster, recorder):
        undo_actions, wipe_step = {}, generator.randrange(24)
        for step in range(24):
            node = generator.randrange(3)
            if step == wipe_step:
                cluster.replace_disk(node)
                undo_actions.pop(node, None)
            elif node in undo_actions:
                apply_faults(cluster, undo_actions.pop(node), node)
            elif generator.random() < 0.7:
                action = generator.choice(("kill", "power-loss", "pause", "isolate", "slow-disk", "fill-disk"))
                options = {
                    "isolate": {"direction": generator.choice(("in", "out"))},
                    "slow-disk": {"sync_delay_ms": 300},
                }
                cluster.apply_fault(action, f"node:{node}", **options.get(action, {}))
                undo_actions[node] = RECOVERY_ACTIONS[action]
            time.sleep(generator.choice((0, 0.02, 0.15, 0.3)))
        cluster.apply_fault("restart", "all")


def test_damaged_bytes_on_every_copy_are_never_served(start_cluster):
    cluster = start_cluster(nodes=3, groups=4)
    payloads = {value: create_payload(value) for value in ("small:3000", "large:900000")}
    for key, payload in payloads.items():
        cluster.put_object(key, payload)
    cluster.put_object("intact", b"later write")
    cluster.wait_until_clean()
    cluster.stop()
    for payload in payloads.values():
        paths = [path for path in cluster.directory.glob("node-*/data/**/*") if path.is_file()]
        paths = [path for path in paths if payload[:2000] in path.read_bytes()]
        assert len(paths) == 3
        for path in paths:
            path.write_bytes(path.read_bytes().replace(payload[:2000], payload[1999::-1], 1))
    cluster.start()
    for key in payloads:
        result = cluster.run("get", key, "-", "--timeout-s", 1, check=False)
        assert result.returncode in (4, 8) and result.stdout == b"", result.stderr
        cluster.put_object(key, b"replacement")
        assert cluster.get_object(key) == b"replacement"
    assert cluster.get_object("intact") == b"later write"


def test_command_transfers_a_clip_through_failures(start_cluster, generator):
    cluster = start_cluster(nodes=3, groups=4)
    old_clip, clip = (create_payload(f"{name}:{32 * 2**20}") for name in ("old", "new"))
    middle, nodes = len(clip) // 2, generator.sample(range(3), 3)
    cluster.put_object("clip", old_clip)
    with cluster.start_command("put", "clip", "-", stdin=subprocess.PIPE) as upload:
        upload.stdin.write(clip[:middle])
        upload.kill()
    assert cluster.get_object("clip") == old_clip
    with cluster.start_command("put", "clip", "-", stdin=subprocess.PIPE) as upload:
        upload.stdin.write(clip[:middle])
        apply_faults(cluster, "power-loss", nodes[0])
        upload.stdin.write(clip[middle:])
    assert upload.returncode == 0
    apply_faults(cluster, "power-loss", nodes[1])
    apply_faults(cluster, "wipe", nodes[1])
    apply_faults(cluster, "restart", nodes[0], nodes[1])
    cluster.wait_until_clean()
    with cluster.start_command("get", "clip", "-", stdout=subprocess.PIPE) as download:
        data = download.stdout.read(middle)
        apply_faults(cluster, "kill", nodes[2])
        data += download.stdout.read()
    assert download.returncode == 0 and data == clip


@pytest.mark.long
def test_outage_past_eviction_and_tombstone_purge(record_load, generator):
    """Keys that were deleted while a node was down stay deleted when that node holds the only other copy."""
    with record_load(nodes=3, groups=1, sync_delay_ms=0, network_delay_ms=0) as (cluster, recorder):
        stale_node, second_node, third_node = generator.sample(range(3), 3)
        deleted_keys = recorder.unique_keys[:30]
        apply_faults(cluster, "kill", stale_node)
        eviction_time_s = time.monotonic() + 32
        for key in deleted_keys:
            recorder.delete(recorder.client, key)
        with concurrent.futures.ThreadPoolExecutor(8) as pool:  # Each refused delete appends one entry to the log.
            list(pool.map(lambda _: recorder.client.delete("filler", None), range(70_000)))
        time.sleep(max(0, eviction_time_s - time.monotonic()))
        assert recorder.create(recorder.client, 100).version[1] > 70_000
        apply_faults(cluster, "restart", stale_node)
        apply_faults(cluster, "kill", second_node)
        apply_faults(cluster, "restart", second_node)
        cluster.wait_until_clean()
        for node in (second_node, third_node):
            cluster.replace_disk(node)
            cluster.wait_until_clean()


@pytest.mark.parametrize("is_total_outage", [False, True])
def test_reads_while_a_rolled_back_node_returns(record_load, generator, is_total_outage):
    """Two replicas lack the latest writes, and receive them again while reads of those keys wait. Syncs are slow."""
    with record_load(nodes=3, sync_delay_ms=20, groups=3) as (cluster, recorder):
        stale_node, damaged_node = generator.sample(range(3), 2)
        apply_faults(cluster, "kill", stale_node)
        recorder.wait_for_writes(10)
        apply_faults(cluster, "snapshot", damaged_node)
        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            first_index = len(recorder.unique_keys)
            list(pool.map(lambda _: recorder.create(recorder.client, 100_000), range(24)))
            send_signal(cluster, signal.SIGKILL, damaged_node)
            cluster.apply_fault("kill", "all" if is_total_outage else f"node:{damaged_node}")
            apply_faults(cluster, "rollback", damaged_node)
            reads = pool.map(lambda key: recorder.get(recorder.client, key), recorder.unique_keys[first_index:])
            cluster.apply_fault("restart", "all")
            list(reads)


def test_stand_in_voter_is_one_of_the_last_two_copies(record_load, generator):
    """A stand-in has no old payloads. It serves with one original voter, and takes part in a total power loss."""
    with record_load(nodes=4, racks=4, eviction_delay_ms=500) as (cluster, recorder):
        evicted_node, second_node = generator.sample(range(4), 2)
        recorder.wait_for_writes(150)
        apply_faults(cluster, "kill", evicted_node)

        def have_three_live_voters():
            rows = cluster.explain_groups(12)
            return all(len(set(row["voters"]) - {evicted_node}) == 3 for row in rows)

        wait_until(have_three_live_voters, "every group has a stand-in voter or its 3 targets")
        recorder.wait_for_writes()
        apply_faults(cluster, generator.choice(("kill", "power-loss")), second_node)
        recorder.wait_for_writes()
        recorder.read_all_keys()
        cluster.apply_fault("power-loss", "all")
        cluster.apply_fault("restart", "all")
