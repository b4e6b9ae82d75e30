"""One flipped byte in a clip does not block its node, however many objects its group has."""

import os
import subprocess
import time

import pytest

from cluster.client_programs import compile_client
from cluster.harness import run_kaskade, wait_until
from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory

# Puts 1,000,000 small objects with 200 bytes of metadata.
PROGRAM = r"""
#include <kaskade/client.h>
#include <cstdio>
#include <random>
#include <semaphore>
using namespace kaskade;

int main(int, char** arguments) {
  auto client = Client::Open(arguments[1]);
  if (!client.ok()) return 1;
  std::counting_semaphore<> slots(1000);
  std::mt19937_64 random(1);
  for (int index = 0; index < 1'000'000; ++index) {
    char key[100];
    std::snprintf(key, sizeof(key), "thumbnails/%08d/%016lx%016lx.jpg", index, random(), random());
    PutOptions options;
    for (int pair = 0; pair < 8; ++pair) options.metadata["field-" + std::to_string(pair)] = std::to_string(random());
    slots.acquire();
    (*client)->Put(key, Bytes::Copy("thumbnail"), options, [&](Result<Version> version) {
      if (!version.ok()) std::_Exit(1);
      slots.release();
    });
  }
  for (int index = 0; index < 1000; ++index) slots.acquire();
}
"""


@pytest.mark.long
@pytest.mark.cores(3)
@pytest.mark.parametrize("has_trigger", [True, False])
def test_node_stays_up_while_it_discards_a_damaged_blob(start_cluster, tmp_path, has_trigger):
    cluster, clip = start_cluster(nodes=3, groups=1), os.urandom(3_000_000)
    subprocess.run([compile_client(PROGRAM, tmp_path / "program"), cluster.config_path], check=True)
    cluster.put_object("clip", clip)
    run_kaskade("cluster", "cold-start", cluster.directory, "hard-disk", timeout_s=600)
    cluster.wait_until_clean()
    time.sleep(3)
    primary = cluster.run_json("locate", "clip")["primary"]
    log_size = len(cluster.read_log(f"node-{primary}"))
    if has_trigger:
        (path,) = get_data_directory(cluster, primary).glob("blobs/0*/*")
        with path.open("r+b") as file:
            file.seek(1000)
            file.write(bytes([clip[1000] ^ 1]))
    assert cluster.get_object("clip") == clip
    time.sleep(10)
    new_lines = cluster.read_log(f"node-{primary}")[log_size:]
    assert_promise("marked down" not in new_lines, new_lines)
    if has_trigger:
        wait_until(lambda: "is now missing" in cluster.read_log(f"node-{primary}"), "the node finds the blob's record")
