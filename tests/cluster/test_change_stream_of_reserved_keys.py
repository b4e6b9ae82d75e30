"""Keys with the group-local prefix are ordinary objects until cluster version 3."""

import pytest

from cluster.change_streams import follow_changes
from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.releases import requires_release
from cluster.test_upgrade import get_cluster_version, upgrade_monitors, upgrade_rack

pytestmark = [requires_release, pytest.mark.long]


def test_change_stream_at_version_2_has_keys_with_the_group_local_prefix(select_release):
    key = b"\xff\xffkaskade-local/name12345678".decode(errors="surrogateescape")
    with Deployment() as deployment:
        deployment.start_new_cluster(group_count=4)
        deployment.put_object(key, b"value")
        select_release("new")
        upgrade_monitors(deployment)
        for rack in range(3):
            upgrade_rack(deployment, rack)
        wait_until(lambda: get_cluster_version(deployment) == 2, "cluster version 2")
        assert b"name12345678" in deployment.run("changes").stdout
        with follow_changes(deployment) as follower:
            follower.wait_for_kind(b"put")
            deployment.run("rm", key)
            follower.wait_for_kind(b"delete")
