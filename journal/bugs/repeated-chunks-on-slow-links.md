# An upload repeats its chunks over 10 times on links of 1 Mbit/s (open)

**Found by** CI: in `test_overtaken_uploads_keep_their_memory_on_slow_links[0]`, puts of 1 MiB got no response within the socket timeout of 120 s.

**Cause.** A chunk of 256 KiB takes 2.1 s on such a link. `UploadOperation::ShouldBypass` changes the first hop after about 0.4 s without send progress, and `IsOverdue`
repeats chunks after 0.8 to 3.2 s. Each sends the whole window again, and neither charges `TransferResendBudget` while the link seems stalled. Sent copies cannot be cancelled.
In two traces, the gateway sent 14 and 17 MiB for the first put, which took 18 s. The second put then waited about 70 s for its first acknowledged chunk.
I infer that it waited behind those copies, and that the link seems stalled because the kernel buffers of a node with `limit-link` acknowledge bytes in bursts.

**The transfer scheduler did not introduce it.** The same timeout was [seen before](../continuous-integration.md), in runs of 57 to 121 s. Wall times of the case on a loaded machine, two runs each:

| Build | Seconds |
|---|---|
| c675eac0, the parent of the scheduler's commit | 114, 120 (both passed) |
| 71832c0a | 119, 124 (the second timed out) |
| The same, but a bypass toward nodes that are all marked slow charges the budget | 102, 107 |

**No fix was kept.** That experiment still sent 26 and 28 MiB, against 25 and 34, because `IsOverdue` repeats as often. A fix needs timeouts that follow the measured chunk time,
which `RecordChunkTime` caps at `resend_interval`. They also detect hung disks, so that change needs the fault tests and the simulator.

**Test.** The case may now fail by that timeout. An error response without idle uploads still fails the run. Its limits and its workload are unchanged.
