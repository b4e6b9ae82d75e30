"""P57: a client stays within half of its memory limit, and an unavailable group blocks no request of another."""

import os
import signal
import subprocess
import time

import pytest

from cluster.client_programs import compile_client
from cluster.known_issues import assert_promise
from cluster.processes import kill_child, read_peak_memory_bytes
from promises.faults import apply_faults, send_signal

MIB = 1 << 20

# Each line of its input is "KIND KEY COUNT", and starts COUNT requests. If KIND has the prefix "start-", it prints 0
# at once. Otherwise it waits for them, and prints the number of failures. Downloads stay open, and are never read.
PROGRAM = r"""
#include <kaskade/client.h>
#include <atomic>
#include <iostream>
#include <latch>
using namespace kaskade;

struct Progress {
  explicit Progress(int count) : completions(count) {}
  std::latch completions;
  std::atomic<int> failure_count = 0;
};

int main(int, char** arguments) {
  auto client = Client::Open(arguments[1]);
  if (!client.ok()) return 1;
  const Bytes data = Bytes::Copy(std::string(100'000, 'x'));
  std::vector<std::shared_ptr<Download>> downloads;
  std::string kind, key;
  for (int count = 0; std::cin >> kind >> key >> count;) {
    const auto progress = std::make_shared<Progress>(count);
    const auto finish = [progress](const auto& result) {
      progress->failure_count += !result.ok();
      progress->completions.count_down();
    };
    for (int index = 0; index < count; ++index) {
      if (kind.ends_with("put")) (*client)->Put(key, data, {}, finish);
      if (kind.ends_with("get")) (*client)->Get(key, {}, finish);
      if (kind != "download") continue;
      (*client)->StartDownload(key, {}, [&, finish](Result<std::shared_ptr<Download>> download) {
        if (download.ok()) downloads.push_back(*download);
        finish(download);
      });
    }
    if (!kind.starts_with("start-")) progress->completions.wait();
    std::cout << (kind.starts_with("start-") ? 0 : progress->failure_count.load()) << std::endl;
  }
}
"""


@pytest.fixture
def start_client(tmp_path, request):
    """Returns a function that starts PROGRAM, and returns its pid and a function that runs one line of input."""

    def start(cluster, memory_limit_mib):
        command = ["prlimit", f"--data={memory_limit_mib * MIB}", compile_client(PROGRAM, tmp_path / "program")]
        process = subprocess.Popen([*command, cluster.config_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        request.addfinalizer(lambda: kill_child(process))

        def run_requests(kind, key, count):
            os.write(process.stdin.fileno(), f"{kind} {key} {count}\n".encode())
            return int(process.stdout.readline())

        return process.pid, run_requests

    return start


def get_voters(cluster, key):
    return set(cluster.run_json("locate", key)["voters"])


def find_key_without_nodes(cluster, nodes):
    return next(key for key in map(str, range(200)) if not get_voters(cluster, key) & set(nodes))


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False])
def test_waiting_puts_do_not_fail_those_of_another_group(start_cluster, start_client, has_trigger):
    """The control has the same fault, and no waiting puts."""
    cluster = start_cluster(nodes=9, groups=36)
    failed_nodes = sorted(get_voters(cluster, "unavailable"))[:2]
    healthy_key = find_key_without_nodes(cluster, failed_nodes)
    _, run_requests = start_client(cluster, 1024)
    apply_faults(cluster, "kill", *failed_nodes)
    for node in failed_nodes:
        cluster.wait_for_node(node, up=False)
    assert run_requests("put", healthy_key, 1) == 0
    run_requests("start-put", "unavailable", 3000 if has_trigger else 0)
    time.sleep(3)
    failure_count = run_requests("put", healthy_key, 1000)
    assert_promise(failure_count == 0, f"{failure_count} of 1000 puts failed")


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False])
def test_stalled_gets_do_not_block_one_of_another_group(start_cluster, start_client, has_trigger):
    """The clips take the whole share of buffers of 1 GiB. The control has a higher limit."""
    cluster = start_cluster(nodes=9, groups=36)
    failed_nodes = get_voters(cluster, "clip")
    healthy_key = find_key_without_nodes(cluster, failed_nodes)
    cluster.put_object("clip", os.urandom(64 * MIB))
    cluster.put_object(healthy_key, os.urandom(2 * MIB))
    cluster.wait_until_clean()
    _, run_requests = start_client(cluster, 1024 if has_trigger else 4096)
    assert run_requests("get", healthy_key, 1) == 0
    for node in failed_nodes:  # The transfers must outlast the next step.
        cluster.apply_fault("limit-link", f"node:{node}", mbit_per_s=50)
    run_requests("start-get", "clip", 2)
    time.sleep(2)
    send_signal(cluster, signal.SIGSTOP, *failed_nodes)
    time.sleep(3)
    cluster.run("get", healthy_key, os.devnull, "--timeout-s", 10)
    start_time = time.monotonic()
    failure_count = run_requests("get", healthy_key, 1)
    latency_s = time.monotonic() - start_time
    assert_promise(failure_count == 0 and latency_s < 10, (failure_count, latency_s))


@pytest.mark.parametrize("has_trigger", [True, pytest.param(False, marks=pytest.mark.long)])
def test_open_downloads_stay_within_the_memory_limit(start_cluster, start_client, has_trigger):
    """The control opens 100 downloads."""
    cluster = start_cluster(nodes=3, groups=4)
    cluster.put_object("clip", os.urandom(16 * MIB))
    pid, run_requests = start_client(cluster, 512)
    for _ in range(350 if has_trigger else 100):
        assert run_requests("download", "clip", 1) == 0
    peak_mib = read_peak_memory_bytes(pid) // MIB
    assert_promise(peak_mib < 0.6 * 512, f"the client has used {peak_mib} of 512 MiB")
