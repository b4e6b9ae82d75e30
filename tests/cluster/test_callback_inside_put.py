"""A callback never runs inside the call that received it."""

import subprocess

import pytest

from cluster.client_programs import compile_client
from cluster.known_issues import assert_promise
from cluster.status_codes import INVALID_ARGUMENT

# On the client's thread, puts the key in argument 2 with a garbage key of another hash. Prints the put's code, and
# whether its callback ran inside the call.
PROGRAM = r"""
#include <kaskade/client.h>
#include <cstdio>
#include <future>
using namespace kaskade;

int main(int, char** arguments) {
  bool is_in_call = false;
  std::promise<void> finished;
  auto client = Client::Open(arguments[1]);
  if (!client.ok()) return 1;
  (*client)->Head("key", [&](Result<ObjectInfo>) {
    const PutOptions options{.metadata = {{kGarbageKeyMetadataName, MakeRoutedKey("garbage", 1)}}};
    is_in_call = true;
    (*client)->Put(arguments[2], Bytes(), options, [&](Result<Version> version) {
      std::printf("%d %d", static_cast<int>(version.code()), is_in_call);
      finished.set_value();
    });
    is_in_call = false;
  });
  finished.get_future().get();
}
"""


@pytest.mark.parametrize("has_trigger", [True, pytest.param(False, marks=pytest.mark.long)])
def test_refused_put_defers_its_callback(start_cluster, tmp_path, has_trigger):
    """The control is refused earlier, for its empty key."""
    command = [compile_client(PROGRAM, tmp_path / "program"), start_cluster(nodes=3, groups=4).config_path]
    output = subprocess.run([*command, "key" if has_trigger else ""], stdout=subprocess.PIPE, check=True).stdout
    code, is_in_call = map(int, output.split())
    assert code == INVALID_ARGUMENT
    assert_promise(not is_in_call, "the callback ran inside Put")
