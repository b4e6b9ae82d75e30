"""The commands put, get, head, rm and ls on a running cluster."""

import hashlib
import json
import os
import pty
import random
import shutil
import signal
import subprocess
import time

import pytest

from cluster.harness import BINARY, RECOVERY_ACTIONS, run_kaskade, wait_until
from cluster.processes import pause_process, read_peak_memory_bytes
from cluster.status_codes import (
    CONDITION_FAILED,
    INVALID_ARGUMENT,
    IO_ERROR,
    NOT_FOUND,
    OUTCOME_UNKNOWN,
    PERMISSION_DENIED,
    UNAVAILABLE,
)

KIB = 1024
MIB = 1024 * KIB


def make_payload(size):
    return random.Random(size).randbytes(size)


def get_voters(cluster, key):
    """Returns the IDs of the key's voters, the primary first."""
    location = cluster.run_json("locate", key)
    return sorted(location["voters"], key=lambda node: node != location["primary"])


@pytest.mark.parametrize("size", [0, 1, 4 * KIB, 128 * KIB, 128 * KIB + 1, 512 * KIB, MIB + 1, 64 * MIB])
def test_file_round_trip(shared, tmp_path, size):
    key, payload = f"size/{size}", make_payload(size)
    (tmp_path / "input").write_bytes(payload)
    shared.run("put", key, tmp_path / "input")
    shared.run("get", key, tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == payload
    assert shared.run_json("head", key)["size"] == size
    shared.run("rm", key)
    for arguments in (["head", key], ["rm", key], ["get", key, "-"]):
        assert shared.run(*arguments, check=False).returncode == NOT_FOUND


def test_memory_does_not_grow_with_object_size(shared):
    block, block_count = make_payload(MIB), 160
    expected, actual = hashlib.md5(), hashlib.md5()
    with shared.start_command("put", "stream", "-", stdin=subprocess.PIPE) as put:
        peaks = []
        for index in range(block_count):
            numbered = bytes([index]) + block
            put.stdin.write(numbered)
            expected.update(numbered)
            peaks.append(read_peak_memory_bytes(put.pid))
    with shared.start_command("get", "stream", "-", stdout=subprocess.PIPE) as get:
        for _ in range(block_count - 1):
            actual.update(get.stdout.read(MIB))
            peaks.append(read_peak_memory_bytes(get.pid))
        actual.update(get.stdout.read())
    assert (put.returncode, get.returncode, actual.digest()) == (0, 0, expected.digest())
    if "release" in BINARY.parts:  # Sanitizers keep freed memory.
        assert max(peaks) < 64 * MIB
    shared.run("rm", "stream")


@pytest.mark.parametrize("size", [1000, 3 * MIB])
def test_ranges(shared, size):
    payload = make_payload(size)
    shared.put_object(f"range/{size}", payload)
    for offset, length in [(0, 0), (0, 1), (7, size // 2), (size - 1, 10), (size, 10), (10**18, 10**18), (1, size)]:
        output = shared.run("get", f"range/{size}", "-", "--offset", offset, "--length", length).stdout
        assert output == payload[offset:offset + length], (offset, length)


def test_conditions_and_metadata(shared):
    put = shared.run("put", "guarded", "-", "--if-absent", "-m", "type=a=b", "-m", "é=\x1b", "--json", stdin=b"1")
    version = json.loads(put.stdout)["version"]
    info = shared.run_json("head", "guarded")
    assert (info["version"], info["metadata"]) == (version, {"type": "a=b", "é": "\x1b"})
    assert b"\x1b" not in shared.run("head", "guarded").stdout
    assert shared.run("put", "guarded", "-", "--if-absent", check=False).returncode == CONDITION_FAILED
    shared.run("put", "guarded", "-", "--if-version", version, stdin=b"2")
    for arguments in (["put", "guarded", "-"], ["rm", "guarded"]):
        result = shared.run(*arguments, "--if-version", version, stdin=make_payload(MIB), check=False)
        assert result.returncode == CONDITION_FAILED
    assert shared.get_object("guarded") == b"2"


def test_odd_keys_round_trip_and_list_in_bytewise_order(shared):
    names = [b"", b" a b", b"../..", b"\n", b"\x1b[2J", b"\xff\xfe", "é😀".encode(), b"%2F\\", b"k" * 2044]
    keys = [b"odd/" + name for name in names]
    for key in keys:
        shared.put_object(os.fsdecode(key), key)
        assert shared.get_object(os.fsdecode(key)) == key
    assert shared.run("ls", "odd/", "--null").stdout.split(b"\0")[:-1] == sorted(keys)
    assert len(shared.run("ls", "odd/").stdout.splitlines()) == len(keys)
    entries = [json.loads(line) for line in shared.run("ls", "odd/", "--json").stdout.splitlines()]
    assert [bytes.fromhex(entry.get("key_hex", "")) or entry["key"].encode() for entry in entries] == sorted(keys)
    assert shared.run("ls", "odd/", "--start-after", "odd/%", "--limit", 1).stdout == b"odd/%2F\\\n"
    shared.run("put", "--", "-dash", "-", stdin=b"dash")
    assert shared.run("get", "--", "-dash", "-").stdout == b"dash"


@pytest.mark.parametrize("arguments, code, message", [
    (["put", "", "-"], INVALID_ARGUMENT, "key size is 0"),
    (["head", "k" * 2049], INVALID_ARGUMENT, "2048"),
    (["put", "bad", "-", "-m", "name=" + "v" * 8192], INVALID_ARGUMENT, "8192"),
    (["put", "bad", "-", "-m", "name"], INVALID_ARGUMENT, "NAME=VALUE"),
    (["put", "bad", "-", "--if-version", "1"], INVALID_ARGUMENT, "TERM.INDEX"),
    (["put", "bad", "/nonexistent"], IO_ERROR, "No such file"),
    (["put", "bad", "/"], IO_ERROR, "Is a directory"),
    (["get", "bad", "/nonexistent/output"], IO_ERROR, "No such file"),
    (["get", "bad", "-", "--offset=-1"], INVALID_ARGUMENT, "non-negative"),
])
def test_bad_input_is_refused(shared, arguments, code, message):
    result = shared.run(*arguments, check=False)
    assert result.returncode == code and message in result.stderr.decode()
    assert shared.run("head", "bad", check=False).returncode == NOT_FOUND


def test_oversized_file_is_refused(shared, tmp_path):
    with open(tmp_path / "sparse", "wb") as sparse:
        sparse.truncate((5 << 30) + 1)
    result = shared.run("put", "huge", tmp_path / "sparse", check=False)
    assert result.returncode == INVALID_ARGUMENT and b"exceeds the limit" in result.stderr


def test_get_replaces_a_file_only_on_success(shared, tmp_path):
    target, link = tmp_path / "target", tmp_path / "link"
    target.write_bytes(b"old")
    target.chmod(0o640)
    link.symlink_to(target)
    assert shared.run("get", "absent", link, check=False).returncode == NOT_FOUND
    assert shared.run("get", "absent", tmp_path / "new", check=False).returncode == NOT_FOUND
    assert target.read_bytes() == b"old"
    shared.put_object("present", b"new")
    shared.run("get", "present", link)
    assert (target.read_bytes(), target.stat().st_mode & 0o777, link.is_symlink()) == (b"new", 0o640, True)
    assert sorted(tmp_path.iterdir()) == [link, target]
    assert shared.run("get", "present", "/dev/full", check=False).returncode == IO_ERROR


def test_progress_appears_only_at_a_terminal(shared):
    terminal, secondary = pty.openpty()
    for stderr in (secondary, subprocess.PIPE):
        with shared.start_command("put", "slow", "-", stdin=subprocess.PIPE, stderr=stderr) as put:
            put.stdin.write(make_payload(2 * MIB))
            time.sleep(0.6)
            assert not put.communicate(b"end")[1]
    os.close(secondary)
    assert b"MB/s" in os.read(terminal, 1000)
    os.close(terminal)


@pytest.mark.parametrize("mistake", ["key", "cluster"])
def test_wrong_credentials_are_refused(shared, tmp_path, mistake):
    config = shared.config_path.read_text()
    shutil.copy(shared.directory / "client.key", tmp_path)
    if mistake == "key":
        (tmp_path / "client.key").write_text("ab" * 32)
    else:
        config = "\n".join('cluster_id = "other"' if "cluster_id" in line else line for line in config.splitlines())
    (tmp_path / "kaskade.toml").write_text(config)
    result = run_kaskade("-c", tmp_path / "kaskade.toml", "ls", check=False)
    assert result.returncode == PERMISSION_DENIED and mistake in result.stderr.decode()


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_transfers_survive_the_loss_of_the_primary(cluster, action):
    payload = make_payload(32 * MIB)
    with cluster.start_command("put", "clip", "-", stdin=subprocess.PIPE) as put:
        put.stdin.write(payload[:16 * MIB])  # A pipe cannot be read again, so the upload cannot restart.
        victim = get_voters(cluster, "clip")[0]
        cluster.apply_fault(action, f"node:{victim}")
        put.stdin.write(payload[16 * MIB:])
    assert put.returncode == 0
    cluster.apply_fault(RECOVERY_ACTIONS[action], f"node:{victim}")
    cluster.wait_until_clean()

    with cluster.start_command("get", "clip", "-", stdout=subprocess.PIPE) as get:
        received = get.stdout.read(MIB)
        cluster.apply_fault(action, f"node:{get_voters(cluster, 'clip')[0]}")
        received += get.stdout.read()
    assert get.returncode == 0 and received == payload


def test_put_of_a_file_starts_again_if_every_staged_copy_is_lost(cluster, tmp_path):
    payload = make_payload(8 * MIB)
    (tmp_path / "input").write_bytes(payload * 16)
    voters = get_voters(cluster, "clip")
    with open(tmp_path / "input", "rb") as source, cluster.start_command("put", "clip", "-", stdin=source) as put:
        while os.lseek(source.fileno(), 0, os.SEEK_CUR) < len(payload) and put.poll() is None:
            pass
        pause_process(put.pid)
        try:
            for action in ("power-loss", "restart"):
                for node in voters:
                    cluster.apply_fault(action, f"node:{node}")
        finally:
            put.send_signal(signal.SIGCONT)
    assert put.returncode == 0 and cluster.get_object("clip") == payload * 16


def test_unavailable_group_gives_errors_and_leaves_no_file(cluster, tmp_path):
    cluster.put_object("key", b"value")
    for node in get_voters(cluster, "key"):
        cluster.apply_fault("pause", f"node:{node}")
    assert cluster.run("get", "key", tmp_path / "output", "--timeout-s=1", check=False).returncode == UNAVAILABLE
    assert cluster.run("ls", "--timeout-s=1", check=False).returncode == UNAVAILABLE
    assert cluster.run("rm", "key", "--timeout-s=1", check=False).returncode in (UNAVAILABLE, OUTCOME_UNKNOWN)
    with cluster.start_command("get", "key", tmp_path / "output") as get:
        wait_until(lambda: list(tmp_path.iterdir()), "the temporary file")
        time.sleep(0.2)
        get.send_signal(signal.SIGTERM)
    assert list(tmp_path.iterdir()) == []
