"""On full disks, a client's gets and deletes do not wait behind its refused puts."""

import subprocess

import pytest

from cluster.client_programs import compile_client
from cluster.known_issues import assert_promise
from cluster.status_codes import NO_SPACE, NOT_FOUND, OK

# For 10 s, sends 400 puts, 20 gets and 20 deletes a second. Prints the code and the seconds of each get and delete.
PROGRAM = r"""
#include <kaskade/client.h>
#include <cstdio>
#include <semaphore>
#include <thread>
using namespace kaskade;

int main(int, char** arguments) {
  auto client = Client::Open(arguments[1], {.timeout = std::chrono::seconds(30)});
  if (!client.ok()) return 1;
  std::counting_semaphore<> finished(0);
  int request_count = 0;
  const auto make_callback = [&](bool is_printed) {
    ++request_count;
    return [&, is_printed, start_time = std::chrono::steady_clock::now()](auto result) {
      const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
      if (is_printed) std::printf("%d %f\n", static_cast<int>(result.code()), duration.count());
      finished.release();
    };
  };
  for (int index = 0; index < 4000; ++index) {
    (*client)->Put("new/" + std::to_string(index), Bytes::FromString(std::string(4096, 'x')), {}, make_callback(false));
    if (index % 20 == 0) {
      (*client)->Get("filler/" + std::to_string(index / 20 % 10), {}, make_callback(true));
      (*client)->Delete("absent/" + std::to_string(index), {}, make_callback(true));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(2500));
  }
  for (int count = 0; count < request_count; ++count) finished.acquire();
}
"""


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False])
def test_gets_and_deletes_pass_the_refused_puts_of_their_client(start_cluster, tmp_path, has_trigger):
    program = compile_client(PROGRAM, tmp_path / "program")
    cluster = start_cluster(nodes=3, groups=4, capacity_bytes=(8 if has_trigger else 800) << 20)
    puts = (cluster.run("put", f"filler/{index}", "-", stdin=bytes(100_000), check=False) for index in range(100))
    assert next((put.returncode for put in puts if put.returncode != OK), OK) == (NO_SPACE if has_trigger else OK)
    output = subprocess.run([program, cluster.config_path], stdout=subprocess.PIPE, check=True).stdout
    results = [(int(code), float(duration_s)) for code, duration_s in map(bytes.split, output.splitlines())]
    assert len(results) == 400
    delayed = [(code, duration_s) for code, duration_s in results if code not in (OK, NOT_FOUND) or duration_s >= 10]
    assert_promise(not delayed, delayed)
