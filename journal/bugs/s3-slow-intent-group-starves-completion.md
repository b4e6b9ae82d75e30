# Conditional puts starve a completion if only some nodes have a slow network (open)

**Found by** an independent model tester of the gateway's fixes. With a delay of 150 ms at the 3 of 6 nodes that hold the intent record, a completion beside a loop of conditional puts
reached its timeout in 4 of 6 runs, and in none with 40 ms. Nothing is lost.

**Cause,** by reading. The timeout for reading the record is twice `Storage::GetReadLatency`, the least duration of the latest reads in any group. Fast groups keep it at 200 ms,
so the read times out, and the put does not yield. See [s3-conditional-puts-starve-completion.md](s3-conditional-puts-starve-completion.md).

**Not fixed,** and no fix was built. A longer timeout delays every conditional put while the group of its record is unavailable. Telling that from a slow group needs a latency for each group.

**Test.** `tests/s3/test_completion_beside_slow_intent_group.py`, marked as a known issue.
