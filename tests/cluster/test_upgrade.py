"""The rolling upgrade from the last release, whose `kaskade` program KASKADE_RELEASED_BINARY names."""

import contextlib
import os
import signal

from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.releases import requires_release
from promises.clients import NativeClient
from promises.history import Outcome

EPOCH_STRIDE = 1024
OBJECTS = {f"clip-{index}": bytes([index]) * (200_000 if index == 0 else 100 * index) for index in range(30)}


def replace_paused_primary_without_monitors(deployment):
    with contextlib.closing(NativeClient(deployment.config_path, timeout_ms=30_000)) as client:
        assert client.put("takeover", "first:100", None).outcome is Outcome.OK
        primary = deployment.processes[f"node-{deployment.run_json('locate', 'takeover')['primary']}"]
        deployment.stop_processes(*MONITORS, signal_number=signal.SIGKILL)
        primary.send_signal(signal.SIGSTOP)
        os.waitpid(primary.pid, os.WUNTRACED)
        reply = client.put("takeover", "second:100", None)
        assert reply.outcome is Outcome.OK and reply.version[0] % EPOCH_STRIDE != 0, reply
        primary.send_signal(signal.SIGCONT)
        assert client.get("takeover").value == "second:100"
    deployment.start_monitors()
    deployment.wait_until_clean()


@requires_release
def test_rolling_upgrade_under_load_from_old_and_new_clients(select_release):
    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=24)
        for key, data in OBJECTS.items():
            deployment.put_object(key, data)
        with deployment.run_verified_load():
            select_release("new")
            with deployment.run_verified_load(seed=2):
                for index in range(3):
                    deployment.stop_processes(f"monitor-{index}")
                    deployment.start_monitor(index)
                    deployment.wait_until_monitors_are_up()
                    deployment.run("maintenance", "off" if index == 1 else "on")
                for rack in range(3):
                    wait_until(lambda: not deployment.run("ok-to-stop", f"rack:r{rack}", check=False).returncode, "ok")
                    deployment.stop_processes(f"node-{rack}", f"node-{rack + 3}")
                    deployment.start_node(rack)
                    deployment.start_node(rack + 3)
                    deployment.wait_until_clean()
                    # Moves groups between nodes of the two releases, in both directions.
                    for command in ("drain", "add") if rack == 0 else ():
                        deployment.run(command, "node:0")
                        deployment.wait_until_clean()
                deployment.run("maintenance", "off")
                deployment.wait_until_clean()
                replace_paused_primary_without_monitors(deployment)
        for release in ("old", "new"):
            select_release(release)
            assert {key: deployment.get_object(key) for key in OBJECTS} == OBJECTS
            deployment.put_object("latest", release.encode())
            assert deployment.get_object("latest") == release.encode()
        assert {node["generation"] for node in deployment.run_json("status")["nodes"]} == {1}
