"""`status` reports on a cluster whose initial nodes have not all started."""

import json

import pytest

from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.restores import start_nodes
from cluster.status_codes import OK


@pytest.mark.parametrize("has_trigger", [True, pytest.param(False, marks=pytest.mark.long)])
def test_status_with_index_servers_reports_the_missing_nodes(has_trigger):
    with Deployment() as deployment:
        deployment.create(group_count=24)
        deployment.start_etcd()
        deployment.start_monitors()
        start_nodes(deployment, range(5))
        wait_until(lambda: deployment.run("status", check=False).returncode == OK, "status without index servers")
        if has_trigger:
            setting = f"index_servers = {json.dumps([f'{deployment.host}:9300'])}\n"
            deployment.config_path.write_text(setting + deployment.config_path.read_text())
        result = deployment.run("status", "--timeout-s", 5, check=False)
    assert result.returncode == OK or b"no reply before the timeout" in result.stderr, result
    assert_promise(result.returncode == OK and b"not placed until 6 nodes" in result.stdout, result)


def test_status_names_the_started_nodes_and_an_absent_etcd():
    with Deployment() as deployment:
        deployment.create(group_count=24)
        deployment.start_monitors()

        def has_status(text):
            result = deployment.run("status", "--timeout-s", 5, check=False)
            return result.returncode == OK and text in result.stdout

        wait_until(lambda: has_status(b"THE MAP CANNOT CHANGE"), "a report without etcd")
        assert has_status(b"etcd does not answer") and has_status(b"groups     unknown")
        deployment.start_etcd()
        start_nodes(deployment, range(5))
        wait_until(lambda: has_status(b"the nodes 0-4 have"), "the started nodes are named")
