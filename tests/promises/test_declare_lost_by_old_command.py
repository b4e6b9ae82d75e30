"""P1, P53: `declare-lost` of release 0244dab neither erases an intact copy in an upgraded cluster nor omits a loss."""

import os

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from promises.faults import apply_faults
from promises.markers import requires_rounds
from promises.stores import list_segments
from promises.test_former_members import leave_payloads_on_former_member, put_objects

pytestmark = requires_release


def zero_sector(cluster, node, payload):
    """Zeroes 4 KiB with the record of `payload` and its first bytes."""
    (path,) = [path for path in list_segments(cluster, node) if payload in path.read_bytes()]
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(payload) - 4000)
        file.write(bytes(4096))


@pytest.mark.parametrize("command_release", ["new", "old"])
def test_declare_lost_keeps_the_intact_copy(start_cluster, select_release, command_release):
    select_release("new")
    cluster = start_cluster(nodes=3, groups=1)
    values = {"first": os.urandom(50_000), "damaged": os.urandom(50_000), "last": os.urandom(500)}
    for key, value in values.items():
        cluster.put_object(key, value)
        cluster.wait_until_clean()
    apply_faults(cluster, "kill", 0, 2, 1)  # A primary that kept running would rebuild the damaged copy.
    zero_sector(cluster, 0, values["damaged"])
    apply_faults(cluster, "wipe", 2)
    apply_faults(cluster, "restart", 0, 2, 1)  # Node 1 is intact, and holds every object.
    for node in (0, 2):
        cluster.wait_for_node(node, up=True, generation=2)
    wait_until(lambda: cluster.run("declare-lost", "--dry-run", check=False).returncode == 0, "all nodes answer")

    select_release(command_release)
    result = cluster.run("declare-lost", "--yes", check=False)
    select_release("new")
    if result.returncode != 0:  # The monitors may refuse the old command.
        result = cluster.run("declare-lost", "--yes")
    cluster.run("wait-clean", "--timeout-s", 30, check=False)
    results = {key: cluster.run("get", key, "-", "--timeout-s", 10, check=False) for key in values}
    errors = {key: reply.stderr for key, reply in results.items() if reply.stdout != values[key]}
    assert_promise(not errors, (errors, result.stderr))


@requires_rounds
@pytest.mark.parametrize("command_release", ["new", "old"])
def test_a_loss_in_a_serving_group_is_listed_or_refused(start_cluster, select_release, command_release):
    select_release("new")
    cluster = start_cluster(groups=1)
    [key] = put_objects(cluster, 1, 2_000_000)
    holder = leave_payloads_on_former_member(cluster)
    for action in ("kill", "wipe"):
        cluster.apply_fault(action, f"node:{holder}")
    cluster.wait_for_node(holder, up=False)
    select_release(command_release)
    result = cluster.run("declare-lost", f"node:{holder}", "--yes", check=False)
    select_release("new")
    assert cluster.run("get", key, "-", "--timeout-s", 3, check=False).returncode != 0
    assert_promise(result.returncode != 0 or b"group 0:" in result.stderr, result.stderr)
