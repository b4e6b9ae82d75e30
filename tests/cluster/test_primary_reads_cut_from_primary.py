"""Reads with ReadPolicy::kPrimary by a client that reaches every process but one healthy primary."""

import subprocess

import pytest

from cluster.client_programs import compile_client
from cluster.harness import BINARY
from cluster.known_issues import assert_promise
from cluster.test_client_cut_from_primary import CLIENT_GROUP_ID, FIRST_NODE_PORT

pytestmark = pytest.mark.skipif("release" not in BINARY.parts, reason="needs a library without sanitizers")

PROGRAM = """
#include <kaskade/blocking.h>
using namespace kaskade;
int main(int, char** argv) {
  const ReadPolicy policy = argv[2] == std::string("pair") ? ReadPolicy::kPair : ReadPolicy::kPrimary;
  auto client = Client::Open(argv[1], {.timeout = std::chrono::seconds(10), .read_policy = policy});
  if (!client.ok()) return 100;
  return static_cast<int>(WaitForCallback<Result<Object>>([&](auto done) { (*client)->Get("key", {}, done); }).code());
}
"""


def test_get_succeeds_through_the_other_voters(network, start_cluster, tmp_path):
    program = compile_client(PROGRAM, tmp_path / "program")
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"value")
    port = FIRST_NODE_PORT + cluster.run_json("locate", "key")["primary"]
    network.load_firewall_rules(
        "add table inet fault\n"
        "add chain inet fault output { type filter hook output priority 0; }\n"
        f"add rule inet fault output meta skgid {CLIENT_GROUP_ID} tcp dport {port} drop\n"
    )
    exit_code = subprocess.run([program, cluster.config_path, "primary"], group=CLIENT_GROUP_ID).returncode
    subprocess.run([program, cluster.config_path, "pair"], group=CLIENT_GROUP_ID, check=True)  # The control.
    assert exit_code < 100
    assert_promise(exit_code == 0, f"the get has code {exit_code}")
