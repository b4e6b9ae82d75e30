"""The rolling upgrade from release 0.3.0, whose `kaskade` program KASKADE_RELEASED_BINARY_030 names."""

from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.index_servers import read_metric, wait_until_current
from cluster.releases import requires_release_030, upgrade_monitors
from cluster.status_codes import PERMISSION_DENIED
from cluster.test_upgrade import OBJECTS, assert_objects_are_usable, get_cluster_version, kill_node
from cluster.test_upgrade import upgrade_monitors as upgrade_deployed_monitors

pytestmark = requires_release_030


def restart_target(cluster, target, stop_action="stop"):
    cluster.apply_fault(stop_action, target)
    cluster.apply_fault("restart", target)
    cluster.wait_until_clean()


def upgrade_rack(cluster, rack):
    nodes = (f"node:{rack}", f"node:{rack + 3}")
    wait_until(lambda: not cluster.run("ok-to-stop", *nodes, check=False).returncode, "ok-to-stop")
    restart_target(cluster, f"rack:{rack}")


def test_rolling_upgrade_under_load_from_old_and_new_clients(select_release, start_cluster):
    """The gateway and the index server stay at 0.3.0 until the end."""
    select_release("0.3.0")
    cluster = start_cluster(s3=True, index_servers=1)
    for key, data in OBJECTS.items():
        cluster.put_object(key, data)
    cluster.run("throttle", 500_000_000)
    with cluster.run_verified_load(ops_per_s=100), cluster.run_verified_load("--interface=s3", ops_per_s=50, seed=2):
        select_release("new")
        with cluster.run_verified_load(ops_per_s=100, seed=3):
            upgrade_monitors(cluster, select_release)
            upgrade_rack(cluster, 0)
            for command in ("drain", "add"):  # Moves groups between nodes of the two releases, in both directions.
                cluster.run(command, "node:0")
                cluster.wait_until_clean()
            for node, release in ((1, "0.3.0"), (3, "new")):
                select_release(release)
                restart_target(cluster, f"node:{node}", stop_action="kill")
            upgrade_rack(cluster, 1)
            assert b"rises to 4 once these run a release after 0.3.0: node 2, node 5" in cluster.run("status").stdout
            upgrade_rack(cluster, 2)
            wait_until(lambda: get_cluster_version(cluster) == 4, "cluster version 4")
            cluster.run("split", "--all", "--force")
            restart_target(cluster, "node:4", stop_action="kill")
    assert cluster.run_json("status")["recovery_bytes_per_s"] == 500_000_000
    for release in ("0.3.0", "new"):
        select_release(release)
        restart_target(cluster, "index:0")
        wait_until_current(cluster)
        assert_objects_are_usable(cluster)
        assert read_metric(cluster, 0, "pages_total") > 0
    assert {node["generation"] for node in cluster.get_nodes().values()} == {1}


def test_old_servers_delay_version_4_and_are_then_refused(select_release):
    select_release("0.3.0")
    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=24)
        select_release("new")
        upgrade_deployed_monitors(deployment)
        deployment.run("maintenance", "off")
        kill_node(deployment, 5)
        for node in range(5):
            deployment.stop_processes(f"node-{node}")
            deployment.start_node(node)
        wait_until(lambda: deployment.run_json("status")["outdated_servers"] == ["node 5"], "only node 5 is outdated")
        assert get_cluster_version(deployment) == 3
        deployment.run("drain", "node:5")
        wait_until(lambda: get_cluster_version(deployment) == 4, "cluster version 4 without the drained node")

        refusal = "runs release 0.3.0 or earlier, but cluster version 4 needs a later one; upgrade it"
        deployment.stop_processes(MONITORS[0])
        select_release("0.3.0")
        deployment.start_node(5)
        assert deployment.processes["node-5"].wait(30) == PERMISSION_DENIED
        assert refusal in deployment.read_log("node-5").splitlines()[-1]
        deployment.start_monitor(0)
        wait_until(lambda: f"monitor 0 {refusal}" in deployment.read_log(MONITORS[0]), "the monitor logs the cause")
        deployment.put_object("key", b"value")
        select_release("new")
        deployment.start_node(5)
        deployment.wait_for_node(5, up=True)
        assert deployment.get_object("key") == b"value"
