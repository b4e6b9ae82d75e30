"""P27, P47: neither a drain nor `safe-to-destroy` may give up the only copies of the bytes of a suspended put."""

import signal
import time
from subprocess import PIPE

import pytest

from cluster.known_issues import assert_promise
from cluster.processes import kill_child, pause_process
from promises.markers import requires_rounds
from s3.endpoint import generate_bytes

SUSPENSION_TIME_S = 20


@requires_rounds
@pytest.mark.parametrize(("drains_voters", "kills_voters"), [(False, False), (True, False), (True, True)])
def test_suspended_put_outlives_the_drain_of_its_voters(start_cluster, drains_voters, kills_voters):
    cluster = start_cluster(nodes=6, groups=1)
    voters = [f"node:{node}" for node in cluster.run_json("locate", "key")["voters"]]
    data = generate_bytes(14 * 2**20)
    put = cluster.start_command("put", "key", "-", "--timeout-s", 40, stdin=PIPE, stderr=PIPE)
    try:
        put.stdin.write(data)
        put.stdin.flush()
        time.sleep(2)  # The client sends the bytes that it has read.
        pause_process(put.pid)
        if drains_voters:
            cluster.run("drain", *voters)
        cluster.wait_until_clean()
        time.sleep(SUSPENSION_TIME_S)
        if kills_voters and cluster.run("safe-to-destroy", *voters, check=False).returncode == 0:
            for voter in voters:
                cluster.apply_fault("kill", voter)
        put.send_signal(signal.SIGCONT)
        _, error = put.communicate(data)
    finally:
        kill_child(put)
    assert_promise(put.returncode == 0, (put.returncode, error))
    assert cluster.get_object("key") == 2 * data
