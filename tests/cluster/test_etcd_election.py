"""P5, P15: one machine fails with a node, a monitor and the leader of a three-member etcd. Nothing is restored."""

import json
import os
import signal
import time

import pytest

from cluster.deployment import MONITORS, Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK
from promises.markers import requires_rounds

EVICTION_TIME_S = 45  # The eviction delay, and time for a stand-in to become a voter.


class DeploymentWithThreeEtcdMembers(Deployment):
    def get_client_url(self, member):
        return f"https://{self.host}:{9379 + 10 * member}"

    def get_peer_url(self, member):
        return f"http://{self.host}:{9380 + 10 * member}"

    def start_etcd_member(self, member):
        members = ",".join(f"m{other}={self.get_peer_url(other)}" for other in range(3))
        client_url, peer_url = self.get_client_url(member), self.get_peer_url(member)
        self.start_process(
            *(f"etcd-{member}", "etcd", f"--name=m{member}", f"--data-dir=etcd-{member}/data"),
            *(f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"),
            *(f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"),
            *("--client-cert-auth", "--trusted-ca-file=ca.pem", "--cert-file=tls.pem", "--key-file=tls.key"),
            *(f"--initial-cluster={members}", "--heartbeat-interval=20", "--election-timeout=200", "--pre-vote"),
        )

    def find_etcd_leader(self):
        statuses = [item["Status"] for item in json.loads(self.run_etcdctl("endpoint status -w json").stdout)]
        return [status["header"]["member_id"] for status in statuses].index(statuses[0]["leader"])

    def start_with_one_object(self, node_count):
        self.etcd_url = ",".join(map(self.get_client_url, range(3)))
        self.create(group_count=1, node_count=node_count)
        for member in range(3):
            self.start_etcd_member(member)
        self.start_monitors()
        for node in range(node_count):
            self.start_node(node, rack=f"r{node % 7}")
        self.wait_until_clean()
        self.put_object("key", b"value")

    def fail_machine(self, node, has_monitor):
        """Pauses the processes, since a power cut resets no connection."""
        monitors = [MONITORS[self.run_json("status")["leader_index"]]] if has_monitor else []
        for name in (f"etcd-{self.find_etcd_leader()}", f"node-{node}", *monitors):
            self.processes[name].send_signal(signal.SIGSTOP)

    def assert_put_succeeds(self):
        result = self.run("put", "key", os.devnull, "--timeout-s", 30, check=False)
        assert_promise(result.returncode == OK, self.run("explain", 0).stdout)


@requires_rounds
@pytest.mark.parametrize("has_monitor", [False, True])
def test_a_group_with_a_stand_in_replaces_a_failed_machine(has_monitor):
    with DeploymentWithThreeEtcdMembers() as deployment:
        deployment.start_with_one_object(node_count=21)  # Two are under 10%.
        first, second, third = deployment.run_json("locate", "key")["voters"]
        deployment.stop_processes(f"node-{first}", signal_number=signal.SIGKILL)
        wait_until(
            lambda: len(set(deployment.run_json("locate", "key")["voters"]) - {first}) == 3,
            "a stand-in votes",
            timeout_s=90,
        )
        deployment.fail_machine(second, has_monitor)
        time.sleep(EVICTION_TIME_S)
        deployment.stop_processes(f"node-{third}", signal_number=signal.SIGKILL)
        deployment.assert_put_succeeds()
