"""Conditions on dates after the clocks of the nodes have stepped back."""

import time

from cluster.known_issues import assert_promise
from promises.preload import compile_library
from s3.endpoint import Endpoint, get_outcome, start_upload

CLOCK_SOURCE = """
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time), saved_errno = errno;
  if (clock == CLOCK_REALTIME && access(getenv("CLOCK_STEP_FILE"), F_OK) == 0) time->tv_sec -= 600;
  errno = saved_errno;
  return result;
}
"""


def test_replacement_is_modified_since_its_predecessor(start_cluster, tmp_path, monkeypatch):
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(compile_library(CLOCK_SOURCE, tmp_path / "clock.so")))
        environment.setenv("CLOCK_STEP_FILE", str(tmp_path / "step"))
        s3 = Endpoint.from_cluster(start_cluster(nodes=3, s3=True)).create_client()
    target = {"Bucket": "clips", "Key": "playlist"}
    s3.create_bucket(Bucket="clips")
    s3.put_object(**target, Body=b"first")
    (tmp_path / "step").touch()
    for deletes_first, is_multipart in ((False, False), (True, False), (False, True), (True, True)):
        previous_time = s3.head_object(**target)["LastModified"]
        time.sleep(1.1)  # HTTP dates have whole seconds.
        if deletes_first:
            s3.delete_object(**target)
        if is_multipart:
            s3.complete_multipart_upload(**start_upload(s3, "clips", "playlist", [b"part"])[1])
        else:
            s3.put_object(**target, Body=b"next")
        names = ("IfModifiedSince", "IfUnmodifiedSince")
        outcomes = [get_outcome(s3.get_object, **target, **{name: previous_time}) for name in names]
        assert_promise(outcomes == ["OK", "PreconditionFailed"], (deletes_first, is_multipart, outcomes))
