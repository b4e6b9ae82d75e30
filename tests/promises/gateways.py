"""Gateway processes that a test kills, pauses and restarts."""

import subprocess

from cluster import harness
from cluster.processes import kill_child
from promises.clients import S3Client
from s3.endpoint import is_listening

CLOCK_OFFSETS_S = (0, 600, -600)
CLOCK_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += atoi(getenv("CLOCK_OFFSET_S"));
  return result;
}
"""


class Gateway:
    """A gateway process with a shifted wall clock and an eager sweeper, and a client of it."""

    def __init__(self, cluster, index, clock_library, options, thread_count=1, grace_period_s=1):
        self.address = (cluster.get_host(), 10_000 + index)
        listen_address = "%s:%d" % self.address
        self.command = [harness.BINARY, "-c", cluster.config_path, "gateway", "--listen", listen_address]
        self.command += [f"--threads={thread_count}", "--sweep-interval-s=1", *options]
        self.command.append(f"--reader-grace-period-s={grace_period_s}")
        self.environment = {"LD_PRELOAD": str(clock_library), "CLOCK_OFFSET_S": str(CLOCK_OFFSETS_S[index])}
        self.client = S3Client(cluster.read_s3_environment() | {"AWS_ENDPOINT_URL": f"http://{listen_address}"})
        self.start()

    def start(self):
        self.process = subprocess.Popen(self.command, env=self.environment)
        harness.wait_until(lambda: is_listening(self.address), "gateway start")

    def kill(self):
        assert self.process.poll() is None, "the gateway has crashed"
        kill_child(self.process)
