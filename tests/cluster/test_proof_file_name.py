"""The default proof file works for every `cluster_id`."""

import re
import secrets
import signal

import pytest

from cluster.deployment import Deployment
from cluster.known_issues import assert_promise


@pytest.mark.parametrize("separator", ["-", "/"])
def test_two_voters_serve_after_a_crash_of_one(separator):
    with Deployment() as deployment:
        deployment.create(group_count=1, node_count=3)
        setting = f'cluster_id = "production{separator}{secrets.token_hex(8)}"'
        config, match_count = re.subn(r"(?m)^cluster_id = .*$", setting, deployment.config_path.read_text())
        assert match_count == 1
        deployment.config_path.write_text(config)
        deployment.start_etcd()
        deployment.start_monitors()
        for node in range(3):
            deployment.start_node(node)
        deployment.wait_until_clean()
        deployment.put_object("key", b"value")
        deployment.stop_processes("node-0", "node-1", signal_number=signal.SIGKILL)
        deployment.start_node(0)
        result = deployment.run("put", "key", "-", "--timeout-s", 30, stdin=b"new value", check=False)
        assert_promise(result.returncode == 0, result.stderr)
