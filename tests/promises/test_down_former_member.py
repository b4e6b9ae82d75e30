"""P25: a get reports no loss while the only payload is on a former member that is down."""

from cluster.known_issues import assert_promise
from cluster.status_codes import CORRUPTED
from promises.faults import apply_faults, give_up_wiped_disks
from promises.test_former_members import leave_payloads_on_former_member, put_objects


def test_get_reports_no_loss_while_the_former_member_is_down(start_cluster):
    cluster = start_cluster(groups=1)
    objects = put_objects(cluster, 3, 200_000)
    former_voter = leave_payloads_on_former_member(cluster, restarts_member=False)
    gets = [cluster.start_command("get", key, "/dev/null", "--timeout-s", 15) for key in objects]
    exit_codes = [get.wait() for get in gets]
    apply_faults(cluster, "restart", former_voter)
    cluster.wait_for_node(former_voter, up=True)
    assert {key: cluster.get_object(key) for key in objects} == objects
    assert_promise(CORRUPTED not in exit_codes, exit_codes)


def test_get_reports_the_loss_once_the_former_member_is_declared_lost(start_cluster):
    cluster = start_cluster(groups=1)
    (key,) = put_objects(cluster, 1, 200_000)
    former_voter = leave_payloads_on_former_member(cluster, restarts_member=False)
    result = cluster.run("get", key, "-", "--timeout-s", 2, check=False)
    assert_promise(f"node {former_voter} is down".encode() in result.stderr, result.stderr)
    cluster.run("declare-lost", f"node:{former_voter}", "--yes")
    give_up_wiped_disks(cluster)
    result = cluster.run("get", key, "-", "--timeout-s", 30, check=False)
    assert_promise(result.returncode == CORRUPTED, result.stderr)
