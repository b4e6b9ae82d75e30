# A short pause beside a hot key stopped all groups of its nodes

**Found by** an independent model tester of the limits. Under 2,000 concurrent puts of one key, a pause of its primary for 0.3 s made puts of other groups wait for 6 to 60 s. Release 0.2.0 has it too.

**Causes.** Each retried put has its payload verified on each voter (rule A), and all of that ran in one step of the event loop. The silent node caused the next takeover, and so more retries.

- The verification scanned from the put's index, although the key had long had a newer version.
- A checkpoint stores a group's request results as one entry, so a busy group has blocks of several MB. They lie between the records of two groups, and a seek read and verified 16 blocks of each run.

**Fix.**

- A replaced version is not verified, and one poll takes at most 64 steps of the other verifications.
- A cursor reads ahead at most 4 KiB for each block, on average, so it reads a large block only when it reaches it.
- A file keeps each large block of results that a scan or a lookup has reached in memory, without that value. Later scans and lookups of records read nothing of it. Only merges and the start need the value.

| Rejected | Why |
|---|---|
| Only a limit on the steps | Tried earlier: 2 of 6 runs had a false down mark, with it and without |
| Splitting the results into small entries | The checkpoint lists each entry, and is itself one large entry before the first group. Existing files would keep their blocks |
| A file for each large entry | A store with thousands of busy groups would have thousands of files in each run |

So a block still has no size limit on disk. The first scan that reaches one reads it, once for each file.

**Result.** On 3 cores of a loaded machine, one run each: the longest put of another group took 3.4 s before, and 0.2 s after. The three parts were not measured apart.

**Cost.** No format changes. At most about 2 KiB of memory for each block of over 8 KiB of results.

**Tests.** `tests/cluster/test_hot_key_failover.py`, `IndexFileTest.ScansAndLookupsOfRecordsReadLargeResultsOnlyOnce`.
