"""Streamed transfers of the command line and of S3 that a test advances step by step."""

import contextlib
import subprocess
import time
from typing import IO, Any

from cluster.harness import TIMEOUT_S, Cluster
from cluster.processes import kill_child
from promises.clients import OUTCOMES_BY_CODE, Reply, S3Client, create_payload, verify_read
from promises.history import Operation, Outcome
from promises.recorder import Recorder


class Download:
    """Reads `key`, which must have `value` until the constructor returns. Without `s3` it runs `kaskade get`."""

    def __init__(self, cluster: Cluster, recorder: Recorder, key: str, value: str, s3: Any = None) -> None:
        self.recorder, self.key, self.value, self.start_s = recorder, key, value, time.monotonic()
        self.process = None
        self.stream: Any
        if s3:
            self.stream = s3.get_object(Bucket=S3Client.BUCKET, Key=key)["Body"]
        else:
            self.process = cluster.start_command("get", key, "-", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            self.stream = self.process.stdout
        self.data = self.stream.read(1)
        self.first_byte_s = time.monotonic()

    def advance(self, size: int) -> None:
        self.data += self.stream.read(size)

    def finish(self) -> Reply:
        def read_rest() -> Reply:
            while part := self.stream.read(2**20):
                self.data += part
            return Reply(Outcome.OK, self.value)

        reply = S3Client.call(read_rest)
        if self.process and self.process.wait(TIMEOUT_S) != 0:
            reply = Reply(Outcome.UNKNOWN, detail=str(self.process.communicate()[1]))
        if not create_payload(self.value).startswith(self.data):
            reply = Reply(Outcome.WRONG_ANSWER, detail=f"the first {len(self.data)} bytes differ from {self.value}")
        elif reply.outcome is Outcome.OK:
            reply = verify_read(reply, len(self.data), self.data)
        outcome = Outcome.NOT_APPLIED if reply.outcome is Outcome.UNKNOWN else reply.outcome
        read = Operation("read", self.key, self.start_s, self.first_byte_s, outcome, reply.value, detail=reply.detail)
        self.recorder.operations.append(read)
        return reply

    def close(self) -> None:
        if self.process:
            kill_child(self.process)
        self.stream.close()


class Upload:
    """Runs `kaskade put` on a pipe, from which it cannot start again."""

    def __init__(self, cluster: Cluster, recorder: Recorder, size: int, timeout_s: int = 60) -> None:
        value = f"{next(recorder.serial_numbers)}:{size}"
        self.operation = Operation("put", f"streamed/{value}", time.monotonic(), 0, Outcome.UNKNOWN, value)
        self.remaining_data, self.timeout_s = create_payload(value), timeout_s
        recorder.unique_keys.append(self.operation.key)
        recorder.operations.append(self.operation)  # `finish` fills in the outcome.
        arguments = ("put", self.operation.key, "-", "-m", f"value={value}", "--timeout-s", timeout_s)
        pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
        # A stopped process gets SIGHUP if its process group becomes orphaned, as that of a background run may.
        self.process = cluster.start_command(*arguments, **pipes, start_new_session=True)
        assert self.process.stdin
        self.stream: IO[bytes] = self.process.stdin

    def advance(self, size: int) -> None:
        with contextlib.suppress(BrokenPipeError):
            self.stream.write(self.remaining_data[:size])
            self.stream.flush()
        self.remaining_data = self.remaining_data[size:]

    def send_rest(self) -> None:
        self.advance(len(self.remaining_data))
        with contextlib.suppress(BrokenPipeError):
            self.stream.close()

    def finish(self) -> Operation:
        if not self.stream.closed:
            self.send_rest()
        code = self.process.wait(self.timeout_s + TIMEOUT_S)
        self.operation.end_s = time.monotonic()
        self.operation.outcome = OUTCOMES_BY_CODE.get(code, Outcome.WRONG_ANSWER)
        assert self.process.stderr
        self.operation.detail = f"code {code}: {self.process.stderr.read()!r}"
        return self.operation

    def close(self) -> None:
        kill_child(self.process)
