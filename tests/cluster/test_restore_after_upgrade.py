"""Rule Q: on release 0.3.0, the delete of a key that a fork had lost left no tombstone."""

from cluster.harness import wait_until
from cluster.releases import requires_release_030
from cluster.status_codes import CONDITION_FAILED, NOT_FOUND, OK
from cluster.test_upgrade import get_cluster_version
from s3.recovery import lose_writes, return_disk, run_restore


@requires_release_030
def test_restore_does_not_undo_a_delete_from_before_the_upgrade(select_release, start_cluster):
    select_release("0.3.0")
    options = {"nodes": 3, "groups": 1}
    cluster = start_cluster(**options)
    with lose_writes(cluster):
        cluster.put_object("key", b"lost")
    assert cluster.run("rm", "key", check=False).returncode == NOT_FOUND
    return_disk(cluster, 2)
    cluster.stop()
    select_release("new")
    cluster.start(**options)
    wait_until(lambda: get_cluster_version(cluster) == 4, "cluster version 4")
    cluster.wait_until_clean()

    code, versions = run_restore(cluster, "--all")
    assert (code, [version["outcome"] for version in versions]) == (CONDITION_FAILED, ["conflict"])
    assert cluster.run("get", "key", "-", check=False).returncode == NOT_FOUND
    assert run_restore(cluster, "--all", "--create")[0] == OK
    assert cluster.get_object("key") == b"lost"
