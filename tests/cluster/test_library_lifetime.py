"""Programs that use libkaskade.so during exit, after a fork, and at the limit on threads."""

import subprocess

import pytest

from cluster.c_api import LIBRARY_PATH
from cluster.harness import BINARY, REPOSITORY
from cluster.known_issues import assert_promise
from cluster.status_codes import IO_ERROR

pytestmark = pytest.mark.skipif("release" not in BINARY.parts, reason="needs a library without sanitizers")

PREAMBLE = """
#include <kaskade/kaskade.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>
const char* config_path;
kaskade_client* client;
"""

EXIT_HANDLER_PROGRAM = """
void CallDuringExit() {
  std::vector<std::string> buffers;
  buffers.reserve(200);
  for (size_t size = 16; size < 200; ++size) buffers.emplace_back(size, '.');
  if (kaskade_delete(client, "", 0) != KASKADE_INVALID_ARGUMENT) _exit(2);
  for (const std::string& buffer : buffers) {
    if (buffer.find_first_not_of('.') != std::string::npos) _exit(3);
  }
  kaskade_close(client);
  if (kaskade_open(config_path, &client) != KASKADE_OK) _exit(4);
  _exit(kaskade_put(client, "exit", 4, "value", 5));
}
int main(int, char** argv) {
  config_path = argv[1];
  std::atexit(CallDuringExit);
  if (kaskade_open(config_path, &client) != KASKADE_OK || kaskade_delete(client, "", 0) == KASKADE_OK) _exit(5);
}
"""

FORK_PROGRAM = """
int main(int, char** argv) {
  if (kaskade_open(argv[1], &client) != KASKADE_OK || kaskade_put(client, "fork", 4, "value", 5) != 0) return 2;
  // Freeing takes the lock of the results, also for NULL.
  std::thread([] { while (true) kaskade_free(nullptr); }).detach();
  for (int count = 0; count < 30; ++count) {
    if (fork() == 0) {
      alarm(20);
      void* data = nullptr;
      size_t size = 0;
      kaskade_close(client);
      _exit(kaskade_open(argv[1], &client) || kaskade_get(client, "fork", 4, &data, &size));
    }
    int status = 0;
    if (wait(&status) < 0 || status != 0) _exit(3);
  }
  _exit(kaskade_delete(client, "fork", 4));
}
"""

# RLIMIT_NPROC does not bind root. A stack that cannot be mapped makes pthread_create fail in the same way.
THREAD_LIMIT_PROGRAM = """
int main(int, char** argv) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, size_t{1} << 60);
  pthread_setattr_default_np(&attributes);
  const int code = kaskade_open(argv[1], &client);
  return client == nullptr && std::string(kaskade_last_error()).find("thread") != std::string::npos ? code : 99;
}
"""


@pytest.mark.parametrize(
    "source, expected_code",
    [(EXIT_HANDLER_PROGRAM, 0), (FORK_PROGRAM, 0), (THREAD_LIMIT_PROGRAM, IO_ERROR)],
    ids=["exit_handler", "fork", "thread_limit"],
)
def test_program_exits_with_the_expected_code(shared, tmp_path, source, expected_code):
    program = tmp_path / "program"
    link_options = [LIBRARY_PATH, f"-Wl,-rpath,{LIBRARY_PATH.parent}", "-pthread"]
    compile_command = ["g++", f"-I{REPOSITORY}/include", "-xc++", "-", "-xnone", *link_options, "-o", program]
    subprocess.run(compile_command, input=(PREAMBLE + source).encode(), check=True)
    result = subprocess.run([program, shared.config_path], capture_output=True, timeout=100)
    assert_promise(result.returncode == expected_code, result)
