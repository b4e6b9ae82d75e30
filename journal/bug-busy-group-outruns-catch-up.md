# A restarted replica never caught up with a busy group

**Found by** an independent model tester of the core: with 600 concurrent creates and a delay of 10 ms, its lag was 791,276 entries after a minute.

**Cause.** A catch-up copied 128 records in each round trip, and the group changed more keys than that.

**Fix.** The source enlarges a page, up to 8 times, by the entries that it has applied since the previous one. Slowing the writes was rejected, since they would then wait for a slow disk.

**What remains.** A group that changes over 1,024 distinct keys in each round trip still outruns its catch-up until the load falls.

**Test.** `BusyGroupTest`.
