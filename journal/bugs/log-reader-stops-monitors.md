# A stalled or closed log stopped all monitors

**Found by** an independent model tester of crashes, the transport, keys and limits. With standard error on a full pipe, all three monitors froze at the next epoch, and 12 of 12 puts
failed. With the reader gone, all three died of SIGPIPE.

**Cause.** The event loop wrote each line itself, and only nodes ignored SIGPIPE.

**Fix.** `BackgroundLogSink` queues at most 1 MiB, and a thread that blocks all signals writes it. Further lines are dropped and counted. A flush, which
precedes every deliberate end of a process and now also a failed check, waits for at most 1 s. Nodes, monitors and gateways all use it.

**Rejected.** spdlog's asynchronous logger does not wait in a flush, so the last line before an exit is lost, and its destructor joins a thread that may be blocked. `O_NONBLOCK` would change the
descriptor for every process that shares it, and does nothing for a file on a hung disk.

**Cost.** One thread for each server. SIGKILL can lose the lines of the last instant.

**Tests.** `test_monitors_outlive_the_reader_of_their_log` in `tests/cluster/test_process_environment.py`, and `BackgroundLogSinkTest`.
