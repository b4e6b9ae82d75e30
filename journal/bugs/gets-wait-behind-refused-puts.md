# On full disks, gets and deletes timed out behind refused puts

**Found by** an independent model tester of the store.

**Symptom.** A client or gateway that sent 400 puts a second to full disks failed its gets and deletes by timeout, beside idle nodes.

**Cause.** A put is retried for 4 s, which counted as latency. The window fell to its minimum, the puts held it, and all other requests waited in the same queue.

**Fix.** A request that was refused for any cause but an overload gives no sample. Reads, puts and deletes each get an eighth of the window first ([one-load-controller.md](../one-load-controller.md)). Gets and deletes then took at most 0.1 s.

**Cost.** None measured.

**Tests.** `tests/promises/test_reads_behind_refused_puts.py`; `LatencyOfRefusedRequestsIsNoCongestion` and `ReadsAndDeletesPassAQueueOfPuts` in `src/client/flow_control/admission_control_test.cc`.
