"""Runs `kaskade changes --follow` beside a test."""

import contextlib
import threading

from cluster.bulk_client import BulkClient
from cluster.harness import wait_until
from cluster.processes import kill_child


class Follower:
    def __init__(self, output_path):
        self.output_path = output_path

    def read_lines(self):
        return self.output_path.read_bytes().splitlines()

    def wait_for_line(self, line):
        wait_until(lambda: line in self.read_lines(), f"the output has {line}")

    def wait_for_kind(self, kind):
        wait_until(lambda: any(line.startswith(kind + b" ") for line in self.read_lines()), f"the output has {kind}")


@contextlib.contextmanager
def follow_changes(cluster, *arguments):
    output_path = cluster.directory / "changes.log"
    with output_path.open("wb") as output:
        process = cluster.start_command("changes", "--follow", *arguments, stdout=output)
    try:
        yield Follower(output_path)
    finally:
        kill_child(process)


@contextlib.contextmanager
def repeat_puts(cluster, key):
    is_stopped = threading.Event()

    def put_until_stopped():
        with BulkClient(cluster) as client:
            while not is_stopped.wait(0.003):
                client.put_object(key, b"value")

    thread = threading.Thread(target=put_until_stopped)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()
