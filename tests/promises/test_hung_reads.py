"""A node whose reads hang, and that receives no write, gives up its primaries."""

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from promises.preload import compile_library

# While the file TRIGGER exists, no read of DIRECTORY finds its pages in the cache, and none returns from the disk.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
static int IsHung(int descriptor) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  return access("TRIGGER", F_OK) == 0 && readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "DIRECTORY");
}
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  while (IsHung(descriptor)) usleep(100000);
  return ((__typeof__(&pread))dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size, offset);
}
ssize_t preadv2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  if (IsHung(descriptor)) return errno = EAGAIN, -1;
  return ((__typeof__(&preadv2))dlsym(RTLD_NEXT, "preadv2"))(descriptor, vectors, count, offset, flags);
}
"""


def test_listings_go_around_a_node_whose_reads_hang(disk_directory, unstarted_cluster, monkeypatch, tmp_path):
    cluster = unstarted_cluster
    trigger_path, data_directory = tmp_path / "trigger", cluster.directory / "node-0/data"
    source = LIBRARY_SOURCE.replace("TRIGGER", str(trigger_path)).replace("DIRECTORY", f"{data_directory}/index/")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "hang.so")))
        cluster.start(nodes=3, racks=3, groups=24)
    for index in range(60):
        cluster.put_object(f"clip-{index}", b"value")
    cluster.start(nodes=6)  # The deletion of a group starts a checkpoint, which moves the records to index files.
    cluster.run("add", "node:3", "node:4", "node:5")
    cluster.wait_until_clean()
    wait_until(lambda: list(data_directory.glob("index/*.manifest")), "node 0 has written its index")
    wait_until(lambda: cluster.run_json("status")["handoff_count"] == 0, "the primaries have moved")

    trigger_path.touch()
    results = (cluster.run("ls", "--timeout-s", 10, check=False) for _ in range(6))
    is_listed = any(len(result.stdout.splitlines()) == 60 for result in results)
    trigger_path.unlink()
    assert_promise(is_listed, "6 listings in a row have failed")
