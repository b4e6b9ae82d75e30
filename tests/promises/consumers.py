"""Consumers of the feed that keep their state on a file system whose power a test can cut."""

import contextlib
import fcntl
import json
import os
import struct
import subprocess

from cluster.known_issues import assert_promise
from cluster.mounts import mount_file_system
from cluster.processes import kill_child
from s3.mirror_pipeline import MirrorPipeline, parse_reported_keys

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


class Consumer:
    """A subclass defines STATE_FILE_NAME and the context manager `run_processes`."""

    def __init__(self, directory):
        self.directory, self.image_path = directory, directory.with_suffix(".image")
        self.processes, self.mount = contextlib.ExitStack(), contextlib.ExitStack()
        self.is_running = False
        subprocess.run(["/sbin/mkfs.ext4", "-q", "-b4096", self.image_path, "64M"], check=True, capture_output=True)
        self.mount_image()

    def mount_image(self):
        self.mount.enter_context(mount_file_system(self.directory, "-o", "loop", self.image_path))

    def start(self):
        self.kill()
        self.processes.enter_context(self.run_processes())
        self.is_running = True

    def kill(self):
        self.is_running = False
        self.processes.close()

    def cut_power(self):
        """Drops all that the file system has not committed."""
        self.kill()
        descriptor = os.open(self.directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self.mount.close()
        # The unmount is lazy, and a mount of the same file could reuse the loop device with the dead file system.
        copy_path = self.image_path.with_suffix(".copy")
        subprocess.run(["cp", "--sparse=always", self.image_path, copy_path], check=True)
        copy_path.replace(self.image_path)
        self.mount_image()

    def get_last_write_time(self):
        with contextlib.suppress(FileNotFoundError):
            return (self.directory / self.STATE_FILE_NAME).stat().st_mtime_ns

    def close(self):
        self.kill()
        self.mount.close()
        self.image_path.unlink()


class ChangeLog(Consumer):
    """`kaskade changes PREFIX --json --cursor FILE >> LOG`"""

    STATE_FILE_NAME = "log"

    def __init__(self, directory, cluster, prefix):
        super().__init__(directory)
        self.cluster, self.log_path = cluster, directory / self.STATE_FILE_NAME
        self.arguments = ("changes", prefix, "--json", "--cursor", directory / "cursor")

    def start_process(self, *options):
        with self.log_path.open("a+b") as log:
            log.seek(0)
            if partial_line := log.read().rpartition(b"\n")[2]:  # A crash may leave one.
                log.truncate(log.tell() - len(partial_line))
            return self.cluster.start_command(*self.arguments, *options, stdout=log)

    @contextlib.contextmanager
    def run_processes(self):
        process = self.start_process("--follow")
        try:
            yield
            assert_promise(process.poll() is None, f"changes --follow has exited with {process.returncode}")
        finally:
            kill_child(process)

    def catch_up(self):
        self.kill()
        process = self.start_process("--timeout-s", 30)
        self.processes.callback(kill_child, process)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(60)
        assert_promise(process.returncode == 0, f"changes has the exit code {process.returncode}")

    def read_changes(self):
        return [json.loads(line) for line in self.log_path.read_bytes().split(b"\n")[:-1]]


def replay_changes(changes):
    """Returns the version of each key. A `loss` counts as a `rescan`, so the result must equal the source."""
    objects, marked_keys = {}, set()
    for change in changes:
        if "key" in change:
            marked_keys.discard(change["key"])
            objects.pop(change["key"], None)
            if change["change"] == "put":
                objects[change["key"]] = change
            continue
        keys = {key for key, put in objects.items() if change["first_hash"] <= put["hash"] <= change["last_hash"]}
        if change["change"] == "rescan-end":
            for key in keys & marked_keys:
                del objects[key]
            marked_keys -= keys
        else:
            marked_keys |= keys
    return {key: put["version"] for key, put in objects.items()}


class Mirror(Consumer):
    """The output is outside the file system, like an operator's terminal."""

    STATE_FILE_NAME = "objects.sqlite-wal"

    def __init__(self, directory, source, target, target_bucket):
        super().__init__(directory)
        self.pipeline = MirrorPipeline(source, target, target_bucket, directory)
        self.output_path = directory.with_suffix(".output")
        self.output_path.touch()
        with (directory / "credentials").open() as file:
            os.fsync(file.fileno())

    def run_processes(self):
        return self.pipeline.run_until_killed(self.output_path)

    def catch_up(self):
        """Returns the keys that any run has reported as kept, and those that this run has failed to copy."""
        self.kill()
        result = self.pipeline.handle_changes(self.pipeline.read_changes())
        with self.output_path.open("ab") as output:
            output.write(result.stdout)
        failed_keys = parse_reported_keys(result.stderr)
        assert_promise(result.returncode == (1 if failed_keys else 0), result.stderr)
        return parse_reported_keys(self.output_path.read_bytes()), failed_keys
