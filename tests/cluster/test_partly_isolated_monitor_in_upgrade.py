"""Beside nodes of 0244dab, a monitor without its peers and some nodes calls no serving group unavailable."""

import re
import time

import pytest

from cluster.deployment import MONITORS, NODES
from cluster.harness import fetch_metrics
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from cluster.test_lost_term_in_upgrade import LINKS, MixedDeployment
from cluster.test_partial_partitions import SETTLING_TIME_S

pytestmark = requires_release


@pytest.mark.parametrize("cut_node_count", [0, 1])
def test_serving_groups_are_not_reported_unavailable(network, select_release, cut_node_count):
    with MixedDeployment(network, select_release) as deployment:
        deployment.mark_links(network, {link: mark for mark, link in enumerate(LINKS, start=1)})
        deployment.start_new_cluster(group_count=24)
        deployment.cut_only((MONITORS[:1], MONITORS[1:] + NODES[:cut_node_count]))
        time.sleep(SETTLING_TIME_S)
        deployment.run("ls", "--timeout-s", 10)  # A listing needs every group.
        counts = [deployment.run_json("status")["unavailable_group_count"] for _ in range(10)]
        for index in range(len(MONITORS)):
            # The expression of KaskadeGroupsUnavailable.
            page = fetch_metrics(f"{deployment.host}:{9050 + index}")
            samples = dict(re.findall(r"^(\S+) (\S+)$", page, re.MULTILINE))
            if samples["kaskade_monitor_leader"] == "1" and samples.get("kaskade_monitor_isolated") != "1":
                counts.append(int(samples['kaskade_monitor_groups{state="unavailable"}']))
        assert_promise(not any(counts), f"unavailable groups in 10 statuses and the leaders' metrics: {counts}")
