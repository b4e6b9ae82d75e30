"""Crashes during index merges, and damage to the index and to large objects."""

import concurrent.futures
import contextlib
import io
import signal
import threading
import time

import pytest

from cluster import harness
from cluster.harness import wait_until
from promises.clients import create_payload
from promises.faults import (
    apply_faults,
    assert_no_damage_reports,
    assert_no_new_members,
    damage_file,
    read_all_keys_without_each_node,
    send_signal,
)
from promises.history import ANSWERS, Outcome
from promises.stores import fill_until_compression

BLOCK_SIZE = 2**16


def read_integer(stream):
    value, shift = 0, 0
    while (byte := stream.read(1)[0]) & 0x80:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
    return value | byte << shift


def is_merge_incomplete(index_directory):
    """Whether a run of the newest manifest has a first valid key, which only a partly merged run has."""
    stream = io.BytesIO(max(index_directory.glob("*.manifest")).read_bytes())
    _checksum, _size, _manifest_id, run_count = (read_integer(stream) for _ in range(4))
    for _ in range(run_count):
        read_integer(stream)  # The run ID.
        first_key_size = read_integer(stream)
        if first_key_size:
            return True
        for _ in range(6 * read_integer(stream)):
            read_integer(stream)
    return False


def pause_during_merge(cluster, node):
    index_directory = cluster.directory / f"node-{node}/data/index"
    deadline = time.monotonic() + harness.TIMEOUT_S
    while time.monotonic() < deadline:
        send_signal(cluster, signal.SIGSTOP, node)  # A merge may take less time than one check.
        try:
            if is_merge_incomplete(index_directory):
                time.sleep(0.005)
                if is_merge_incomplete(index_directory):
                    return
        except (FileNotFoundError, ValueError):  # The manifest was just replaced, or there is none yet.
            pass
        send_signal(cluster, signal.SIGCONT, node)
        time.sleep(0.001)
    pytest.fail(f"node {node} started no index merge within {harness.TIMEOUT_S} s")


def delete_keys_when_full(recorder):
    """Returns a context that deletes a third of the keys whenever puts are refused: a full store starts no merge."""
    deleted_keys = set()

    def delete_keys(client, generator):
        if any("code 6" in operation.detail for operation in recorder.operations[-20:]):
            keys = [key for key in recorder.unique_keys if key not in deleted_keys][::3]
            deleted_keys.update(keys)
            with concurrent.futures.ThreadPoolExecutor(16) as pool:
                list(pool.map(lambda key: recorder.delete(client, key), keys))

    return recorder.run_load([recorder.client], delete_keys)


@pytest.mark.cores(2)
def test_crashes_during_index_merges(record_load, generator):
    """The small capacity gives a checkpoint for each 160 KiB of changes, and index files of 40 KiB."""
    with record_load(nodes=3, capacity_bytes=128 << 20, sync_delay_ms=0, network_delay_ms=0) as (cluster, recorder):
        recorder.key_padding_bytes, recorder.size_weights = 2000, {0: 1, 100: 20, 4096: 5}
        recorder.create_objects(300, 100)
        with delete_keys_when_full(recorder):
            for node in generator.sample(range(3), 3) * 2:
                for key in generator.sample(recorder.unique_keys, 30):
                    recorder.delete(recorder.client, key)
                pause_during_merge(cluster, node)
                apply_faults(cluster, generator.choice(("kill", "power-loss")), node)
                apply_faults(cluster, "restart", node)
            recorder.key_padding_bytes = 0
            read_all_keys_without_each_node(cluster, recorder)
        assert_no_new_members(cluster)


def test_crashes_of_nearly_full_stores_with_a_compressed_index(record_load, generator):
    """Merges read uncompressed and compressed runs. The stores then fill up, and all lose power."""
    with record_load(nodes=3, capacity_bytes=64 << 20, sync_delay_ms=0, network_delay_ms=0) as (cluster, recorder):
        recorder.key_padding_bytes, recorder.size_weights = 2000, {0: 1, 100: 20}
        fill_until_compression(cluster, recorder)
        for node in generator.sample(range(3), 3):
            for key in generator.sample(recorder.unique_keys, 10):
                recorder.delete(recorder.client, key)
            pause_during_merge(cluster, node)
            apply_faults(cluster, "power-loss", node)
            apply_faults(cluster, "restart", node)
        recorder.key_padding_bytes = 0
        cluster.wait_until_clean()
        assert any("code 6" in recorder.create(recorder.client, 120_000).detail for _ in range(300))
        cluster.apply_fault("power-loss", "all")
        cluster.apply_fault("restart", "all")
        recorder.read_all_keys()
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            for reply in pool.map(lambda key: recorder.delete(recorder.client, key), recorder.unique_keys[::2]):
                assert reply.outcome in ANSWERS, reply
        read_all_keys_without_each_node(cluster, recorder)
        assert_no_new_members(cluster)
        assert_no_damage_reports(cluster)


@contextlib.contextmanager
def restart_after_exit(cluster, node):
    """Starts the node whenever it is not running during the `with` block, as its systemd unit would."""
    stop_event = threading.Event()

    def supervise_node():
        while not stop_event.wait(0.1):
            if not cluster.is_running(f"node-{node}"):
                harness.run_kaskade("cluster", "fault", cluster.directory, "restart", f"node:{node}", check=False)

    thread = threading.Thread(target=supervise_node)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


@pytest.mark.parametrize("pattern", ["*.run", "*.manifest"])
def test_damaged_index_with_one_other_holder(record_load, generator, pattern):
    """The damaged node forms a majority with a node that lacks the latest writes. It ends if it finds damage later."""
    with record_load(nodes=3, capacity_bytes=128 << 20, sync_delay_ms=0) as (cluster, recorder):
        recorder.key_padding_bytes, recorder.size_weights = 2000, {100: 1}
        stale_node, damaged_node, intact_node = generator.sample(range(3), 3)
        apply_faults(cluster, "kill", stale_node)
        recorder.create_objects(400, 100)
        recorder.key_padding_bytes = 0
        send_signal(cluster, signal.SIGKILL, damaged_node, intact_node)
        apply_faults(cluster, "kill", damaged_node, intact_node)
        paths = sorted((cluster.directory / f"node-{damaged_node}/data/index").glob(pattern))
        assert paths, "no checkpoint was written"
        for path in generator.sample(paths, min(3, len(paths))):
            if path.stat().st_size:
                damage_file(path, generator)
        apply_faults(cluster, "restart", stale_node)
        with restart_after_exit(cluster, damaged_node):
            time.sleep(1)
            apply_faults(cluster, "restart", intact_node)
            cluster.wait_until_clean()
            recorder.read_all_keys()
            print("generation of the damaged node:", cluster.get_node_status(damaged_node)["generation"])
        cluster.replace_disk(damaged_node)


@pytest.mark.cores(2)
@pytest.mark.parametrize("damage", ["sector", "truncation"])
def test_damaged_index_of_a_running_node_during_a_disk_replacement(record_load, damage):
    """No group stops and no node needs a start, although the truncation is beyond the parity."""
    with record_load(nodes=3, capacity_bytes=128 << 20, sync_delay_ms=0) as (cluster, recorder):
        recorder.key_padding_bytes, recorder.size_weights = 2000, {100: 1}
        recorder.create_objects(400, 100)
        recorder.key_padding_bytes = 0
        index_directory = cluster.directory / "node-0/data/index"
        wait_until(lambda: list(index_directory.glob("*.backup")), "node 0 has written a checkpoint")
        apply_faults(cluster, "pause", 0)  # Unlike a signal, this waits until a running merge has stopped too.
        for path in index_directory.glob("*.run"):
            with path.open("r+b") as file:
                file.write(bytes(4096)) if damage == "sector" else file.truncate(path.stat().st_size // 3)
        for action in ("kill", "wipe", "restart"):
            cluster.apply_fault(action, "node:1")
        apply_faults(cluster, "resume", 0)
        cluster.wait_until_clean()
        read_all_keys_without_each_node(cluster, recorder)
        assert cluster.get_node_status(0)["generation"] == 1


def find_blobs(cluster, node, values):
    """Returns the file and the offset of each of `values` that the node stores intact."""
    payloads = {value: create_payload(value) for value in values}
    locations = {}
    for path in (cluster.directory / f"node-{node}/data/blobs").glob("*/*"):
        try:
            content = path.read_bytes()
        except FileNotFoundError:
            continue
        for value, payload in payloads.items():
            if path.parent.name == "packs" and payload in content:
                locations[value] = path, content.index(payload)
            elif len(content) == get_stored_size(len(payload)) and content.startswith(payload):
                locations[value] = path, 0
    return locations


def get_stored_size(size):
    return size + 4 * -(-size // BLOCK_SIZE)


def read_stored_blob(location, size):
    path, start = location
    return path.read_bytes()[start:start + get_stored_size(size)]


def damage_blob(location, size, damage, other_content, generator):
    """Changes the file in place, so that descriptors that the node has open see the damage."""
    path, start = location
    content = read_stored_blob(location, size)
    offsets = {"first block": 9, "any block": generator.randrange(len(content) - 200), "checksum": len(content) - 1}
    with path.open("r+b") as file:
        file.seek(start)
        if damage in offsets:
            file.seek(start + offsets[damage])
            file.write(bytes([content[offsets[damage]] ^ 4]))
        elif damage == "truncated" and path.parent.name == "packs":
            file.write(content[:offsets["any block"]].ljust(len(content), b"\0"))
        elif damage == "truncated":
            file.truncate(generator.randrange(len(content)))
        elif damage == "misplaced block":
            file.write(content[BLOCK_SIZE:2 * BLOCK_SIZE])
        else:
            file.write(other_content)


@pytest.mark.parametrize("reads_first", [False, True])
def test_damaged_large_objects_are_neither_served_nor_copied(record_load, generator, reads_first):
    """One disk is wiped, and each object is damaged on one of the other two. Clients or recovery find the damage."""
    damages = ("first block", "any block", "checksum", "truncated", "misplaced block", "other blob")
    with record_load(nodes=3) as (cluster, recorder):
        wiped_node, *damaged_nodes = generator.sample(range(3), 3)
        keys = [f"clip/{index}" for index in range(4 * len(damages))]  # The random load does not read these.
        size = generator.choice((700_000, 2**21, 2_300_001))
        for key in keys:
            assert recorder.put(recorder.client, key, size).outcome is Outcome.OK
        values = [recorder.get(recorder.client, key).value for key in keys]
        for node in range(3):
            wait_until(lambda: len(find_blobs(cluster, node, values)) == len(keys), f"node {node} has each blob")
        apply_faults(cluster, "kill", wiped_node)
        apply_faults(cluster, "wipe", wiped_node)
        for parity, node in enumerate(damaged_nodes):
            locations = find_blobs(cluster, node, values)
            other_content = read_stored_blob(locations[values[1 - parity]], size)
            for value, damage in zip(values[parity::2], damages * 2):
                damage_blob(locations[value], size, damage, other_content, generator)
        for key in keys if reads_first else ():
            for offset, length in ((0, BLOCK_SIZE), (BLOCK_SIZE, 8 * BLOCK_SIZE), (5, 100), (0, size)):
                reply = recorder.record("read", key, lambda: recorder.client.get(key, offset, length))
                assert reply.outcome is Outcome.OK, f"{key} has an intact copy, but at offset {offset}: {reply}"
        apply_faults(cluster, "restart", wiped_node)
        wait_until(lambda: len(find_blobs(cluster, wiped_node, values)) == len(keys), "the copies are intact")
        for node in damaged_nodes:  # Leaves only the copies that recovery made.
            cluster.wait_until_clean()
            cluster.replace_disk(node)
        cluster.wait_until_clean()
        assert [recorder.get(recorder.client, key).value for key in keys] == values
