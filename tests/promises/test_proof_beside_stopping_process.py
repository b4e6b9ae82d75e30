"""P4, rule O: a process that ends its graceful stop late must not remove the proof file of its successor."""

import contextlib
import signal
import subprocess
import time
from pathlib import Path

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import has_exited, kill_child
from promises.faults import apply_faults, send_signal


def test_two_voters_serve_after_the_replacement_of_a_hung_disk(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    primary, replaced_node, _ = cluster.run_json("explain", 0)["targets"]
    old_pid = cluster.get_pid(f"node-{replaced_node}")
    arguments = Path(f"/proc/{old_pid}/cmdline").read_text().split("\0")[:-1]
    arguments[arguments.index("--data") + 1] = str(cluster.directory / "spare-disk")
    arguments = arguments[: arguments.index("--fault-file")]
    cluster.apply_fault("slow-disk", f"node:{replaced_node}", sync_delay_ms=8000)
    send_signal(cluster, signal.SIGTERM, replaced_node)
    time.sleep(4)  # The process closes its sockets within 3 s, and then waits for its disk.

    with contextlib.ExitStack() as stack:

        def start_successor():
            process = subprocess.Popen(arguments)
            stack.callback(kill_child, process)
            cluster.wait_for_node(replaced_node, up=True, generation=2)
            return process

        successor = start_successor()
        cluster.wait_until_clean()
        wait_until(lambda: has_exited(old_pid), "the old process exits")
        apply_faults(cluster, "kill", primary)
        kill_child(successor)
        for node in (primary, replaced_node):
            cluster.wait_for_node(node, up=False)
        start_successor()
        result = cluster.run("get", "key", "-", "--timeout-s", 10, check=False)
        assert_promise(result.stdout == b"value", cluster.run("explain", 0, check=False).stdout)
