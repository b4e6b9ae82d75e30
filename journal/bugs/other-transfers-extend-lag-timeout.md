# Large puts waited for a holder that served only other transfers

**Found by** an independent model tester of large objects.

**Symptom.** One reset connection or quick restart stalled large puts for 3 s. One slow disk stalled them for 1 to 2 s, if the client also downloaded.

**Cause.** Each reply of a node to any transfer extended the lag timeout of all uploads, up to 17 times. A forwarded chunk is lost without notice, and a node with a slow disk still sends cached chunks.

**Fix.** Once a node has acknowledged a later chunk of another upload (`UploadOperation::IsOvertaken`), nothing extends the timeout after which the client sends to it directly, or drops it while two holders are ahead.
For that drop, replies to downloads do not count either (`NodeHealth::ComputeUploadDeadline`). The last spare holder keeps its longer timeout.

**Cost.** A chunk that waits for over a lag timeout behind a slow forwarder, while chunks on other paths arrive, is now sent again by the client. Throughput was not timed.

**Test.** `tests/promises/test_large_puts_beside_quick_restart.py`.
