"""How the object commands treat their files, their standard streams and unusual arguments."""

import contextlib
import ctypes
import fcntl
import json
import mmap
import os
import resource
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster.harness import BINARY, wait_until
from cluster.known_issues import assert_promise
from cluster.mounts import fill_file_system, mount_ext4, mount_file_system, mount_tmpfs
from cluster.status_codes import INVALID_ARGUMENT, IO_ERROR, NOT_FOUND

MIB = 1 << 20
NOBODY = 65534


def run_in_shell(cluster, script):
    """Runs `script`, in which `kaskade` is a command for `cluster`, and returns its exit code."""
    environment = {"PATH": f"{BINARY.parent}:{os.environ['PATH']}", "KASKADE_CONFIG": str(cluster.config_path)}
    return subprocess.run(["bash", "-c", script], env=os.environ | environment, timeout=60).returncode


def drop_chown_capability():
    pr_capbset_drop, cap_chown = 24, 0
    assert ctypes.CDLL(None).prctl(pr_capbset_drop, cap_chown, 0, 0, 0) == 0


def create_ext4_image(path):
    command = ["/sbin/mkfs.ext4", "-q", "-b4096", "-Elazy_itable_init=0,lazy_journal_init=0", path, "128M"]
    subprocess.run(command, check=True, capture_output=True)


def test_get_is_durable_when_it_exits(shared, tmp_path):
    payload = os.urandom(MIB)
    shared.put_object("durable", payload)
    create_ext4_image(tmp_path / "image")
    with mount_file_system(tmp_path / "volume", "-o", "loop", tmp_path / "image") as volume:
        shared.run("get", "durable", volume / "file")
        shutil.copy(tmp_path / "image", tmp_path / "image-after-power-loss")
    with mount_file_system(tmp_path / "volume", "-o", "loop", tmp_path / "image-after-power-loss") as volume:
        assert_promise((volume / "file").exists() and (volume / "file").read_bytes() == payload, "FILE is incomplete")


def test_get_fails_if_the_device_refuses_the_bytes(shared, tmp_path):
    shared.put_object("refused", os.urandom(32 * MIB))
    with mount_tmpfs(tmp_path / "pool", 24) as pool:
        create_ext4_image(pool / "image")
        with open(pool / "image", "r+b") as image:
            os.posix_fallocate(image.fileno(), 0, 12 * MIB)  # For the file system's metadata.
        with mount_file_system(tmp_path / "volume", "-o", "loop", pool / "image") as volume:
            (volume / "file").write_bytes(b"old")
            result = shared.run("get", "refused", volume / "file", check=False)
            assert_promise(result.returncode == IO_ERROR and (volume / "file").read_bytes() == b"old", result)


def test_get_creates_the_target_of_a_dangling_link(shared, tmp_path):
    shared.put_object("linked", b"new")
    (tmp_path / "link").symlink_to("second-link")
    (tmp_path / "second-link").symlink_to("target")
    shared.run("get", "linked", tmp_path / "link")
    assert_promise((tmp_path / "link").is_symlink() and (tmp_path / "target").read_bytes() == b"new", "link replaced")
    (tmp_path / "loop").symlink_to("loop")
    assert shared.run("get", "linked", tmp_path / "loop", check=False).returncode == IO_ERROR


@pytest.mark.parametrize("name", ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"])
def test_get_writes_to_a_named_descriptor(shared, tmp_path, name):
    shared.put_object("line", b"2\n")
    assert run_in_shell(shared, f"{{ echo 1; kaskade get line {name}; echo 3; }} > {tmp_path}/log") == 0
    assert_promise((tmp_path / "log").read_text() == "1\n2\n3\n", "the log was replaced")


def test_get_changes_only_the_contents(shared, tmp_path):
    shared.put_object("contents", b"new")
    with mount_ext4(tmp_path / "volume", 16) as volume:
        path = volume / "file"
        path.write_bytes(b"old and longer")
        os.chown(path, NOBODY, NOBODY)
        path.chmod(0o604)
        os.setxattr(path, "user.origin", b"camera")
        assert shared.run("get", "absent", path, check=False).returncode == NOT_FOUND
        assert path.read_bytes() == b"old and longer"
        shared.run("get", "contents", path)
        status = path.stat()
        actual = (path.read_bytes(), status.st_uid, status.st_gid, status.st_mode & 0o777, os.listxattr(path))
        assert_promise(actual == (b"new", NOBODY, NOBODY, 0o604, ["user.origin"]), actual)
        assert not list(volume.glob(".kaskade*"))


@pytest.mark.parametrize("cause", ["hard links", "owner"])
def test_get_never_overwrites_a_file_in_place(shared, tmp_path, cause):
    shared.put_object("atomic", b"n" * 32 * MIB)
    path = tmp_path / "file"
    path.write_bytes(b"old")
    if cause == "owner":
        os.chown(path, NOBODY, NOBODY)
    else:
        os.link(path, tmp_path / "link")
    with path.open("rb") as file:
        get = shared.start_command("get", "atomic", path, preexec_fn=drop_chown_capability, stderr=subprocess.PIPE)
        while get.poll() is None and os.pread(file.fileno(), 3, 0) == b"old":
            pass
        get.kill()
    errors = get.communicate()[1].decode()
    assert_promise(path.read_bytes() == b"old", f"exit code {get.returncode} left {path.stat().st_size} bytes")
    assert get.returncode == IO_ERROR and cause in errors
    assert not list(tmp_path.glob(".kaskade*"))


def test_get_keeps_a_hard_link_that_is_created_during_the_download(shared, tmp_path):
    shared.put_object("late-link", b"new")
    path = tmp_path / "file"
    path.write_bytes(b"old")
    path.chmod(0o604)
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))  # Blocks the JSON line, which precedes the rename.
    get = shared.start_command("get", "late-link", path, "--json", stdout=writer)
    os.close(writer)
    with open(reader, "rb") as output:
        wait_until(lambda: [file for file in tmp_path.glob(".kaskade*") if file.stat().st_mode & 0o4], "the download")
        os.link(path, tmp_path / "link")
        output.read()
    assert_promise((get.wait(), path.read_bytes(), path.stat().st_nlink) == (IO_ERROR, b"old", 2), "FILE has changed")


def test_non_blocking_pipes_carry_whole_objects(shared):
    payload = os.urandom(3 * MIB)
    shared.put_object("pipe/source", payload)
    reader, writer = os.pipe2(os.O_NONBLOCK)
    get = shared.start_command("get", "pipe/source", "/dev/stdout", stdout=writer)
    put = shared.start_command("put", "pipe/copy", "-", stdin=reader)
    os.close(reader)
    os.close(writer)
    assert_promise((get.wait(), put.wait()) == (0, 0), "EAGAIN ended a transfer")
    assert shared.get_object("pipe/copy") == payload


def test_get_without_space_for_the_copy_keeps_a_hard_linked_file(shared, tmp_path):
    shared.put_object("large", os.urandom(3 * MIB))
    with mount_tmpfs(tmp_path / "volume", 8) as volume:
        (volume / "file").write_bytes(b"old")
        os.link(volume / "file", volume / "link")
        os.truncate(fill_file_system(volume), 4 * MIB)
        result = shared.run("get", "large", volume / "file", check=False)
        assert_promise(result.returncode == IO_ERROR and (volume / "file").read_bytes() == b"old", result)


def test_get_keeps_the_file_if_it_cannot_print_or_exceeds_a_size_limit(shared, tmp_path):
    shared.put_object("printed", bytes(10_000))
    path = tmp_path / "file"
    path.write_bytes(b"old")
    assert run_in_shell(shared, f"kaskade get printed {path} --json > /dev/full") == IO_ERROR
    assert_promise(path.read_bytes() == b"old", "a failed get replaced FILE")
    limited = shared.start_command(
        "get", "printed", path, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))
    )
    assert (limited.wait(), list(tmp_path.iterdir()), path.read_bytes()) == (IO_ERROR, [path], b"old")


@pytest.mark.parametrize("command", [
    "get closed - <&- >&-", "get closed /dev/fd/4", "head closed <&- >&-", "put closed - <&-",
    "put closed /dev/stdin <&-",
])
def test_a_closed_descriptor_is_an_error(shared, command):
    shared.put_object("closed", b"12345678")  # An eventfd accepts 8 bytes.
    assert_promise(run_in_shell(shared, f"kaskade {command}") == IO_ERROR, command)
    assert shared.get_object("closed") == b"12345678"


def test_the_exit_code_of_a_write_does_not_depend_on_its_output(shared):
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as broken_pipe, open("/dev/full", "wb") as full_device:
        for output in (broken_pipe, full_device):
            codes = [
                shared.start_command(*arguments, "--json", stdout=output, stderr=output).wait()
                for arguments in (["put", "output", "/dev/null"], ["rm", "output"], ["rm", "output"])
            ]
            assert_promise(codes == [0, 0, NOT_FOUND], codes)


@pytest.mark.parametrize("change", ["truncate", "rewrite", "store", "append"])
def test_put_of_a_file_that_changes(shared, tmp_path, change):
    payload, path = os.urandom(32 * MIB), tmp_path / "input"
    expected_code = 0 if change == "append" else IO_ERROR
    path.write_bytes(payload)
    shared.put_object("changing", b"old")
    with contextlib.ExitStack() as stack:
        source = stack.enter_context(open(path, "r+b", buffering=0))
        mapping = stack.enter_context(mmap.mmap(source.fileno(), 0))
        mapping[0] = payload[0]  # A later store to this page changes no timestamp.
        for rack in range(3):
            shared.apply_fault("pause", f"rack:{rack}")
        put = stack.enter_context(shared.start_command("put", "changing", "-", stdin=source))
        stack.callback(shared.apply_fault, "resume", "all")
        wait_until(lambda: source.tell() > 0, "put reads the file")
        if change == "store":
            mapping[0] ^= 1
        else:
            with open(path, "ab" if change == "append" else "wb") as file:
                file.write({"truncate": b"", "rewrite": payload[::-1], "append": b"more"}[change])
    assert_promise(put.returncode == expected_code, put.returncode)
    assert shared.get_object("changing") == (b"old" if expected_code else payload + b"more")


def test_put_of_a_file_whose_size_is_nominal(shared):
    for path in (Path("/proc/version"), Path("/sys/devices/system/cpu/possible")):
        shared.run("put", "nominal", path)
        assert shared.get_object("nominal") == path.read_bytes()


def test_arguments_keep_their_meaning(shared):
    for key in ("++", "++counter", "arguments/1", "other", "--name="):
        shared.run("put", "--", key, "-", stdin=b"old")
    assert_promise(shared.run("ls", "++", "--limit", 9).stdout == b"++\n++counter\n", "++ is no prefix")
    assert_promise(shared.run("ls", "--start-after=", "arguments/").stdout == b"arguments/1\n", "the prefix was lost")
    assert shared.run("get", "++", "-").stdout == shared.run("get", "--", "--name=", "-").stdout == b"old"
    assert shared.run("ls", "--limit=", "1", check=False).returncode == INVALID_ARGUMENT


@pytest.mark.parametrize("condition", [["--if-version", ""], ["--if-version="]])
def test_an_empty_version_is_refused(shared, condition):
    shared.put_object("versioned", b"old")
    for arguments in (["put", "versioned", "-"], ["rm", "versioned"]):
        assert_promise(shared.run(*arguments, *condition, check=False).returncode == INVALID_ARGUMENT, arguments)
    assert shared.get_object("versioned") == b"old"


def test_json_gives_all_metadata_exactly(shared):
    pairs = {b"caf\xe9": b"1", b"caf\xe8": b"2", b"binary": b"\xff", "café".encode(): b"3"}
    shared.run("put", "pairs", "-", *(os.fsdecode(b"--metadata=%s=%s" % pair) for pair in pairs.items()))
    info = json.loads(shared.run("head", "pairs", "--json").stdout)
    actual = {name.encode(): value.encode() for name, value in info["metadata"].items()}
    actual |= {bytes.fromhex(name): bytes.fromhex(value) for name, value in info.get("metadata_hex", {}).items()}
    assert_promise(actual == pairs, actual)
