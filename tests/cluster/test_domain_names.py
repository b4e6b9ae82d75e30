"""Names of racks and hosts that look equal are equal."""

import pytest

from cluster.harness import run_kaskade, wait_until
from cluster.status_codes import INVALID_ARGUMENT


def test_invisible_characters_around_a_name_are_ignored(deployment):
    nodes = range(10, 14)
    for node, pattern in zip(nodes, ["{}\r", "{} ", "\ufeff{}\r\n", " \u202f{}\u00a0\u3000"]):
        deployment.start_node(node, "--host", pattern.format("machine"), rack=pattern.format("r0"))

    def get_added_nodes():
        added_nodes = [node for node in deployment.run_json("status")["nodes"] if node["id"] in nodes and node["host"]]
        return added_nodes if len(added_nodes) == len(nodes) else None

    added_nodes = wait_until(get_added_nodes, "the nodes have reported their hosts")
    assert {(node["rack"], node["host"]) for node in added_nodes} == {("r0", "machine")}


@pytest.mark.parametrize("option", ["--rack", "--host"])
@pytest.mark.parametrize("name, cause", [(" \r", b"1 to 255 bytes"), ("r0\r\nr1", b"r0\\x0d\\x0ar1")])
def test_name_that_is_blank_or_has_a_control_character_is_refused(tmp_path, option, name, cause):
    options = {"--id": 0, "--address": "127.0.0.1:1", "--data": tmp_path / "data", "--rack": "r0", option: name}
    result = run_kaskade("node", *(argument for item in options.items() for argument in item), check=False)
    assert result.returncode == INVALID_ARGUMENT and option.encode() in result.stderr and cause in result.stderr
