"""The journal of a node lacks the operations that show which entries were committed, or which blobs are in use."""

import os
import shutil
import signal

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.faults import apply_faults, send_signal
from promises.stores import CAPACITY_BYTES, collect_segments, find_last_log_entry, list_segments, read_segments
from promises.test_salvaged_duplicate_indexes import MARKER, list_keys, move_primary, zero_batch_header
from promises.test_salvaged_last_copy import assert_values_are_readable, truncate_puts, wait_until_voter

HOLDER, OTHERS = 0, [1, 2]
BLOB_BYTES = 2_000_000
BATCH_MAGIC = (0x424B53E9).to_bytes(4, "little")


def zero_range(path, start, end):
    with path.open("r+b") as file:
        file.seek(start)
        file.write(bytes(end - start))


def list_blob_paths(cluster):
    return list(cluster.directory.glob(f"node-{HOLDER}/data/blobs/[0-9]*/*"))


def test_blob_that_was_repaired_after_a_lost_batch_is_not_unused(start_cluster):
    """An unused blob counts toward `used_bytes` beside its record, and is deleted after 5 minutes."""
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=CAPACITY_BYTES)
    cluster.put_object("blob", os.urandom(BLOB_BYTES))
    cluster.put_object("first", b"value")
    cluster.wait_until_clean()
    cluster.put_object("marker", MARKER)
    cluster.wait_until_clean()
    (path,) = list_blob_paths(cluster)
    path.unlink()
    wait_until(path.exists, "the blob is repaired")
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", HOLDER)
    zero_batch_header(cluster, HOLDER)
    shutil.rmtree(cluster.directory / f"node-{HOLDER}/data/index")  # A checkpoint follows the repair.
    apply_faults(cluster, "restart", HOLDER)
    wait_until_voter(cluster, HOLDER)
    cluster.wait_until_clean()
    used_bytes = wait_until(lambda: cluster.get_node_status(HOLDER)["used_bytes"], "the node reports its space")
    assert_promise(used_bytes < 2 * BLOB_BYTES, used_bytes)


def retry_truncated_put(cluster, path):
    """Puts the file at `path` with one request that has two entries, and returns its key.

    Only HOLDER has the first entry, which the next term truncates. HOLDER stays down.
    """
    for key in (f"retried-{attempt}" for attempt in range(5)):
        move_primary(cluster, HOLDER)
        for node in OTHERS:
            cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=300)
        with cluster.start_command("put", key, path) as put:
            wait_until(lambda: key.encode() in read_segments(cluster, HOLDER), "the primary appends the put")
            send_signal(cluster, signal.SIGKILL, *OTHERS, HOLDER)
            apply_faults(cluster, "kill", *OTHERS, HOLDER)
            apply_faults(cluster, "heal", *OTHERS)
            if not any(key.encode() in read_segments(cluster, node) for node in OTHERS):
                apply_faults(cluster, "restart", *OTHERS)
                assert put.wait() == 0
                return key
            put.kill()
        apply_faults(cluster, "restart", *OTHERS, HOLDER)
        cluster.wait_until_clean()
    raise AssertionError("in each attempt the entry reached a follower before the kill")


@pytest.mark.parametrize("is_full", [False, True])
def test_rebuild_keeps_the_blob_of_a_truncated_put_for_its_retry(start_cluster, tmp_path, is_full):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    for index in range(4):  # The throttled pulls do not get past these.
        cluster.put_object(f"backlog-{index}", os.urandom(BLOB_BYTES))
    cluster.wait_until_clean()
    value = os.urandom(BLOB_BYTES)
    (tmp_path / "value").write_bytes(value)
    key = retry_truncated_put(cluster, tmp_path / "value")
    (segment_path,) = list_segments(cluster, HOLDER)
    gap_start = len(segment_path.read_bytes().rstrip(b"\0")) + 16
    apply_faults(cluster, "restart", HOLDER)
    cluster.wait_until_clean()
    cluster.put_object("marker", MARKER)
    cluster.run("throttle", 1000)
    for node in OTHERS:
        cluster.replace_disk(node)
        wait_until_voter(cluster, node)
    cluster.put_object("marker", b"second version")  # Its first version is in the gap.
    # OTHERS may have committed it alone, and a store past its capacity cannot install a record that it lacks.
    wait_until(lambda: b"second version" in read_segments(cluster, HOLDER), "HOLDER writes the put")

    apply_faults(cluster, "kill", HOLDER)
    zero_range(segment_path, gap_start, segment_path.read_bytes().index(MARKER))
    cluster.start(capacity_bytes=5 * BLOB_BYTES if is_full else CAPACITY_BYTES)  # Applies only to the stopped node.
    wait_until_voter(cluster, HOLDER)
    cluster.run("throttle", 0)
    cluster.run("wait-clean", "--timeout-s", 5 if is_full else 15, check=False)
    assert_values_are_readable(cluster, {key: value})


def declare_others_lost(cluster):
    """Requires: all nodes are down, and the copy of HOLDER is damaged."""
    apply_faults(cluster, "wipe", *OTHERS)
    apply_faults(cluster, "restart", HOLDER, *OTHERS)
    wait_until(lambda: b"1 groups restart" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")


def assert_declare_lost_omits_truncated_puts(cluster):
    declare_others_lost(cluster)
    keys = list_keys(cluster)
    truncated_keys = [key for key in keys if key.startswith(b"truncated")]
    assert_promise(not truncated_keys, truncated_keys)
    assert_promise(b"first" in keys, keys)


def test_declare_lost_omits_puts_whose_truncation_was_collected(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    cluster.put_object("live", os.urandom(100_000))  # Keeps the first segment from being collected.
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    keys = [f"truncated/{index}" for index in range(16)]
    truncate_puts(cluster, HOLDER, OTHERS, keys, padding_count=3)
    cluster.run("quarantine", "discard", "--all", "--truncated", "--yes")  # They would keep the next segment too.
    cluster.put_object("marker", MARKER)
    cluster.wait_until_clean()
    collect_segments(cluster, HOLDER, MARKER)
    assert not any(key.startswith(b"truncated") for key in list_keys(cluster))
    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    assert b"never committed" in read_segments(cluster, HOLDER)
    shutil.rmtree(cluster.directory / f"node-{HOLDER}/data/index")
    assert_declare_lost_omits_truncated_puts(cluster)


@pytest.mark.parametrize("keeps_later_batches", [False, True])
def test_declare_lost_omits_puts_whose_truncation_is_in_a_lost_batch(start_cluster, keeps_later_batches):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    truncate_puts(cluster, HOLDER, OTHERS, [f"truncated/{index}" for index in range(16)])
    for value in [b"value"] * 20 + [MARKER]:  # No later record has the index of a truncated put.
        cluster.put_object("marker", value)
    cluster.put_object("last", b"value")
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    (path,) = list_segments(cluster, HOLDER)
    content = path.read_bytes()
    gap_start = content.index(BATCH_MAGIC, find_last_log_entry(content, b"truncated/"))
    zero_range(path, gap_start, content.index(MARKER) if keeps_later_batches else len(content))
    assert_declare_lost_omits_truncated_puts(cluster)


def test_second_salvage_omits_puts_that_the_first_rebuild_erased(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, primary=HOLDER, capacity_bytes=CAPACITY_BYTES)
    cluster.wait_until_clean()
    move_primary(cluster, HOLDER)
    cluster.put_object("marker", MARKER)
    cluster.wait_until_clean()
    zero_batch_header(cluster, HOLDER)  # The restart in truncate_puts finds it.
    truncate_puts(cluster, HOLDER, OTHERS, [f"truncated/{index}" for index in range(16)])
    wait_until_voter(cluster, HOLDER)
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", HOLDER, *OTHERS)
    shutil.rmtree(cluster.directory / f"node-{HOLDER}/data/index")
    for path in list_segments(cluster, HOLDER)[1:]:
        path.unlink()
    assert_declare_lost_omits_truncated_puts(cluster)
