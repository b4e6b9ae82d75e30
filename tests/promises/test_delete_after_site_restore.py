"""Rule Q: a later restart of a group is no proof that its earlier deletes have left tombstones."""

from cluster.harness import wait_until
from cluster.status_codes import CONDITION_FAILED, NOT_FOUND, OK
from promises.test_quarantine_after_forks import start_scenario  # noqa: F401


def test_restore_does_not_undo_a_delete_from_before_the_first_restart(start_scenario):  # noqa: F811
    deployment, scenario = start_scenario(3, [2], group_count=1, saves_site=False)
    scenario.save_site("stop")
    deployment.run("put", "erased", "-", stdin=b"value")
    scenario.restore_site("power-loss")
    wait_until(lambda: deployment.run("rebuild-map", "--yes", check=False).returncode == OK, "the override")
    wait_until(lambda: deployment.run("rm", "erased", check=False).returncode == NOT_FOUND, "the delete")
    deployment.node_ids += [3, 4, 5]
    deployment.end_faults("node-3", "node-4", "node-5")
    wait_until(lambda: deployment.run("add", "node:3", "node:4", "node:5", check=False).returncode == OK, "the joins")
    deployment.run("drain", "node:2")
    deployment.wait_until_clean()
    lost_nodes = deployment.run_json("locate", "erased")["voters"][:2]
    deployment.start_fault("kill", *(f"node-{node}" for node in lost_nodes))
    command = ("declare-lost", *(f"node:{node}" for node in lost_nodes), "--yes")
    wait_until(lambda: deployment.run(*command, check=False).returncode == OK, "declare-lost")
    deployment.end_faults("node-2")
    wait_until(lambda: deployment.run_json("quarantine", "list", "--truncated")["versions"], "the quarantine")

    assert deployment.run("quarantine", "restore", "erased", "--truncated", check=False).returncode == CONDITION_FAILED
    assert deployment.run("get", "erased", "-", check=False).returncode == NOT_FOUND
