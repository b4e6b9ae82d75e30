"""Follows "Replacing a monitor" of docs/operations.md. The nodes keep the monitor's former address."""

import signal

from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise

NEW_PORT = 9010


def start_with_moved_leader(deployment):
    deployment.create(group_count=24)
    with deployment.config_path.open("a") as config:
        config.write("\n[injection]\neviction_delay_ms = 1000\n")
    deployment.start_etcd()
    deployment.start_servers()
    deployment.wait_until_clean()

    deployment.stop_processes("monitor-0")
    (deployment.directory / "monitor-0.map").unlink()
    deployment.config_path.write_text(deployment.config_path.read_text().replace(":9000", f":{NEW_PORT}"))
    deployment.start_monitor(0)
    for index in (1, 2):
        deployment.stop_processes(f"monitor-{index}")
        deployment.start_monitor(index)
        deployment.wait_until_monitors_are_up()
    # The monitor that committed last leads, and otherwise the one with the lowest index.
    for rate_gb in range(1, 20):
        leader = deployment.run_json("status")["leader_index"]
        if leader != 0:
            deployment.stop_processes(f"monitor-{leader}")
        deployment.run("throttle", f"{rate_gb}GB")
        if leader != 0:
            deployment.start_monitor(leader)
        deployment.wait_until_monitors_are_up()
        deployment.wait_until_clean()
        if leader == 0 == deployment.run_json("status")["leader_index"]:
            return
    raise AssertionError("monitor 0 does not lead")


def test_drain_ends_while_the_moved_monitor_leads():
    with Deployment() as deployment:
        start_with_moved_leader(deployment)
        deployment.run("drain", "node:5")
        result = deployment.run("wait-clean", "--timeout-s=25", check=False)
        assert_promise(result.returncode == 0, result.stderr)


def test_group_outlives_a_second_failure_while_the_moved_monitor_leads():
    with Deployment() as deployment:
        start_with_moved_leader(deployment)
        deployment.put_object("key", b"value")
        row = deployment.run_json("locate", "key")
        first_node, second_node = (node for node in row["voters"] if node != row["primary"])
        deployment.stop_processes(f"node-{first_node}", signal_number=signal.SIGKILL)
        deployment.wait_for_node(first_node, evicted=True)
        try:
            wait_until(lambda: first_node not in deployment.run_json("locate", "key")["voters"], "eviction", 15)
        except AssertionError:
            pass  # The get below shows the effect.
        deployment.stop_processes(f"node-{second_node}", signal_number=signal.SIGKILL)
        result = deployment.run("get", "key", "-", "--timeout-s=12", check=False)
        assert_promise(result.stdout == b"value", result.stderr)
